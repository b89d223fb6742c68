# The capacity on sixteen machines, and past it

This continues [time-at-capacity.md](time-at-capacity.md), for K52, K53 and K99.

## The question that 32 cores cannot answer

Sixteen nodes at 50,000 transfers a second need 36 cores, 66 GiB and 110 GB of disk, so one machine holds them only with a sleep in place of the signatures, a short delay and few accounts.
Which limit refuses clients on sixteen machines with 4 cores, 10 million accounts and the 180 s delay, while half of their cores are idle? And what do they hold once that is fixed? The smallest size is that of the scenario: 16 machines, and one for the clients.
