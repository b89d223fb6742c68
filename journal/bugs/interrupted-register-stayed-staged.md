# An interrupted `register` stayed staged for good (K11)

**Found by** the check of release 0.4.0, by an independent tester (a model). After a long list had stopped, its remaining addresses had no entries, but still held transfers, and hid them under `--all-addresses`. Two instances on one growing file also left 33,571 staged rows.

**Cause.** Staging stored 8 bytes of each address, so only the stopped process could complete the list. By reading, the stale rows have this cause: an instance stages the rows that a file has gained, finds that the other has registered them, and so never reaches the step that deletes them.

**Fix.** The transaction that stages a part of a `register` list also queues it whole. Once neither table has changed for a `--stall-timeout`, any instance registers the queue, and then deletes each staged row whose addresses have entries. The timeout changes no row, because scans already know staged addresses. An address that has got another role or label meanwhile keeps it.

**Rejected.** Deleting abandoned staged rows: under `--all-addresses`, the rest of an `own` list would then be credited.

**Cost.** A long list is written once more, about 120 bytes an address until its chunk is registered (calculated). Stopping the command no longer stops the registration of what it has staged. A list that release 0.4.0 staged stays so, because only its prefixes are stored.

**Files.** An address file that was interrupted and never given again stayed staged too. Its parts now enter the same queue, which is the only way to stage an address, and get the file's rule for roles. A start takes them over without the timeout.
That writes about 45 bytes more per address, or 69 in hexadecimal (calculated), while crediting waits for the staging (K10).

**Test.** `service_completes_an_interrupted_list_and_deletes_stale_staged_rows` and `service_completes_an_interrupted_file_that_is_never_given_again`.
