# The certificates of PostgreSQL's manual were refused without advice (N52)

**Found by** an independent tester (a model). `psql` accepted both, and the service exited with `CaUsedAsEndEntity` or `UnsupportedCertVersion`.

**Cause.** rustls is stricter than libpq, and neither the error nor the manual said how.

**Fix.** Both state what the certificate needs. Accepting these would need our own verifier of certificates, which was rejected.

**Test.** `tls_verifies_the_authority_and_the_host_name`.
