# A failed backup blocked its retry

**Found by** an independent tester (a model). After a failed `pawl backup`, the same command said "expected a new or empty directory".

**Cause.** A failed or killed backup leaves its lock file and the placeholder, [so that no node starts from it](incomplete-backups.md). The retry refused any file.

**Fix.** A backup also accepts a target that has only the files of an incomplete backup, and checks that again under the lock. It deletes store files only beside both the placeholder and `chain.incomplete`, which only a backup leaves. A cleanup after the failure would not cover a kill.

**Cost.** One more directory listing. An incomplete backup of release 0.3.0 has no placeholder, and must still be deleted first.

**Tests.** `failed_backup_does_not_block_its_retry`, `backup_replaces_only_an_incomplete_backup_without_other_files`.
