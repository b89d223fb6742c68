# A shortage of file descriptors ended the service with status 1 (N143)

**Found by** an independent tester (a model), in the fix of K8 before its release. The unit does not restart after status 1.

**Cause.** Each credit opened the file of the greatest id. After that failed, the worker opened the database again, and reported that second error as permanent.

**Fix.** The file stays open, and a failed reconnection keeps the first error, which is temporary. It costs one descriptor for each connection.

**Test.** `running_instance_does_not_open_the_file_of_its_greatest_id_again`. The tester's script passes in its three forms.
