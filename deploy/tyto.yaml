# Settings of one node. Each key is a flag of `tyto server --help`.
zone: a
# Three or more nodes. The list is the same on every node.
join: [store-a1:9300, store-b1:9300, store-c1:9300]
token-file: /etc/tyto/token
# Each directory is on its own device.
disk:
  - /var/lib/tyto/disk0
  - /var/lib/tyto/disk1
journal-disk: /var/lib/tyto/journal
cache-size: 4GiB
