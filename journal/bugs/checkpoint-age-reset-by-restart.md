# A restart reset the checkpoint age on a version 1 chain

An independent tester (a model) noted that a node which restarts in a loop never fires `PawlNoCheckpoint` on a version 1 chain. Such a checkpoint has no certified time, so its age counted from the start of the process. The same held at checkpoint 0 of any chain.

The node now stores the time at which it executed a checkpoint without a time, in the same batch. A directory without that row gets it at its first start. The cost is one metadata row. A node that downloads an old version 1 checkpoint still counts from the download, since nothing dates it.

The test is `restart_keeps_the_checkpoint_age_without_a_certified_time` in `crates/lab/simulator/tests/status.rs`.
