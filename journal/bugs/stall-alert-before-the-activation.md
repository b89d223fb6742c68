# `PawlDepositsStalled` fired until the activation (N48)

**Found by** an independent tester (a model). A service that was installed before the activation paged its operator for days.

**Cause.** The nodes' report that they only wait counted for 20 block intervals.

**Fix.** The gauge `awaiting_activation` is 1 while the cursor is at 0, the nodes only wait, and none reports `is_activated`. It suppresses the alert and the log's warning, and `/ready` names it. A node that is down or without its enforcing node still raises the alert.

**Rejected.** Extending `awaiting_block`, because `/ready` would then answer 200 for days on the nodes' word.

**Test.** `service_is_not_stalled_before_the_activation`.
