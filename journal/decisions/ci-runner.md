# Running CI side by side

`.ci/run` ran its steps one after another, and took 45 minutes on 32 cores, most of them idle. The goal is 15 minutes with every test kept.
