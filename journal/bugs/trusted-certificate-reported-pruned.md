# The certificate of a pruned trusted checkpoint got 1007

**Found by** an independent tester (a model). A pruned node keeps that certificate (rule N1), and release 0.3.0 served it.

**Cause.** When pruned nodes began to keep all certificates of the trusting period, the RPC got its own rule for which to serve, and that rule had only the handoffs.

**Fix.** The RPC uses the pruner's predicate, `is_certificate_kept`. It has no cost.

**Test.** `certificate_of_a_pruned_trusted_checkpoint_is_served`.
