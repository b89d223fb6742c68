# The metric for the block interval ignored a change

An independent tester (a model) changed `block_interval` to 60 s. `pawl_block_interval_seconds` stayed at 0.125 until a restart, and `PawlNoCheckpoint` reads it.

The node read the parameter once, at its start. It now reads the one in force for each scrape. `block_interval_metric_follows_a_change` fails without that.
