# The final-only node counted as ready in a conflict

**Found by** an independent tester (a model), who saw it once. `pawl_getWorkChain` showed `is_final_only_ready` while the node was in `conflict`. Release 0.3.0 has the same code.

**Cause.** The flag only checked that the final-only node's tip was final on this node. After a conflict, the recovery can discard that history, and the flag is all that such an exchange reads from pawl.

**Fix.** The flag is false once the node has halted.

**Cost.** The exchange stops crediting in a conflict, as `pawl deposits` does.

**Test.** `final_only_node_is_not_ready_in_a_conflict`.
