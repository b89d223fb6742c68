# The check for a credited sweep omitted rows and gave wrong advice

**Found by** an independent tester (a model).

**How it showed.** A repair restored a deposit from an `--all-addresses` range although its sweep had been credited while the row was missing. Another repair advised reversing a real deposit from a foreign address that had been listed by mistake.

**Cause.** Rows of that range were exempt from [the check](sweep-credited-during-repair.md), and its error assumed that the sender was the operator's.

**Fix.** The exemption is removed, and the error also names `--external-senders`. The stop remains: a retired address and a foreign one leave the same rows and log.

**Cost.** A repair of such a deposit also stops if `--all-addresses` itself credited the sweep and the address was pruned later.

**Tests.** `repair_stops_at_a_deposit_of_the_all_addresses_range_whose_sweep_was_credited` and `error_for_a_credited_sweep_names_the_option_for_an_external_sender`.
