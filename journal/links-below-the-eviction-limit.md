# Peers without stake held every link of a signer with few open files

The manual stated it as a limit, and a model reproduced it. With a hard limit of 256 open files, a signer refused the 37th peer, which could have been a member.

## Cause

The transport refused connections at its own limit on links, which follows from the open files. The engine evicted only beyond 576 links, and did not know that limit.

## Fix

The engine gets the transport's limit. Evictable links may take three quarters of the slots that the other links leave, so a new connection can always send its `Hello`.
`signer_with_256_open_files_evicts_an_unstaked_peer_for_a_new_one` fails without the change.

## Cost

With a low limit on open files, a node serves a quarter fewer peers without stake. A signer whose limit is below the number of members still cannot accept all of them.
