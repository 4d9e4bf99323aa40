"""The modules of bench-compare.py. They need Linux, and only the standard library."""
