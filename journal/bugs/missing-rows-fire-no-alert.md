# Missing rows did not fire their alert

**Found by** an independent tester (a model). Only `PawlDepositsDown` fired, after a minute.

**Cause.** The service exited before a scrape could read the gauge.

**Fix.** It stops crediting, logs the error, and exits after the next scrape. The rule keeps the last value for a day, or until a new process reports one.

**Cost.** With `--metrics-address` and no scraper, that exit takes 66 s. Of two Prometheus servers only the first sees the gauge.

**Test.** `the_next_scrape_shows_missing_rows`.
