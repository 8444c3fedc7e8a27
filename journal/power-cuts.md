# Power cuts (Z10 to Z14)

## A fence that outlived its cause (Z10)

Three of five machines booted 40 s before the others. Too many shards had no leader, so the site fenced itself, and only an operator ended that kind of fence.
It now ends by the rule of the fence for full disks: once the site has had space and leaders for 6 s. It cannot flap faster than the 30 s that a new fence takes.
