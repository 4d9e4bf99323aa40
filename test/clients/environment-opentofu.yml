# The provider takes 1.3 GB. It is installed in the layout of a local mirror.
channels: [conda-forge, nodefaults]
dependencies:
  - opentofu=1.11.5
  - terraform-provider-aws=6.46.0
