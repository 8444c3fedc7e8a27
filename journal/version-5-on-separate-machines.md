# Cluster version 5 on separate machines

## Questions

One machine cannot answer these, because its nodes share one network stack and a round trip inside a site costs nothing there.

1. Does a node whose network is capped at 200 Mbit/s become degraded, and do healthy machines of unequal speed stay in service?
2. Which stages hold the longest waits when a site goes silent and when it returns?
3. Why does one request in 20,000 wait 1.1 s?

Two sites of ten machines are the smallest cluster with five replicas in which most files are stored on other nodes than the one that receives them.
