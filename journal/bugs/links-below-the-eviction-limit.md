# Peers without stake held every link of a signer with few open files

The manual stated it as a limit, and a model reproduced it. With a hard limit of 256 open files, a signer refused the 37th peer, which could have been a member.

## Cause

The transport refused connections at its own limit on links, which follows from the open files. The engine evicted only beyond 576 links, and did not know that limit.

## Fix

The engine gets the transport's limit. Evictable links may take all but one of the slots that the other links leave, so a new connection can send its `Hello`.
`signer_with_256_open_files_evicts_an_unstaked_peer_for_a_new_one` fails without the change.

The first version kept a quarter of the slots free. An independent tester (a model) showed that 30 followers, which fit the 36 slots, then evicted each other: 934 reconnections in a minute.
The same test now also requires the signer to keep 32 peers.

## Cost

With a low limit on open files, a node serves one peer fewer. A connection in the last slot is replaced if another completes its handshake before its `Hello` is answered. A signer whose limit is below the number of members still cannot accept all of them.
