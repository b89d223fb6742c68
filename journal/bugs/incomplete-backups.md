# Backups that lacked history

**Found by** an independent tester (a model). After a killed migration and a return to release 0.1.0, `pawl backup` verified the abandoned copy, which lacked later payments. By reading, another
found that a node deleted the files of an interrupted backup and started empty, and took a lone placeholder for an empty directory. Both were confirmed.

**Cause.** The backup looked only for store files, while a node also reads the markers and `chain.sqlite`. The marker `chain.incomplete` allowed the deletion of store files, whether or not another file held their rows.

**Fix.** One function, `read_content`, classifies a directory for both, and changes nothing. Incomplete files are deleted only beside their source database, or if they hold no row. A placeholder without a complete store is an error.
A backup writes the placeholder first, and creates a missing target by a rename, so every state that it leaves under that name is refused.

**Cost.** Four more syncs per backup. A kill before the rename leaves a directory `.pawl-backup-*` of 512 bytes beside the target. A target that existed and was empty stays empty if the kill precedes the placeholder.

**Tests.** `backup_refuses_the_copy_of_an_abandoned_migration`, `interrupted_backup_opens_complete_or_not_at_all`, `interrupted_backup_of_release_0_3_0_is_refused_and_kept`, `placeholder_without_a_store_is_refused`.
