# E140. The rollback alert misses a long outage

The independent check of the operating system, names and TLS found it on 3dcb6e1e.

**How it shows.** `TidemarkRollback` never fires for the rollback that ends an outage of ten minutes or more.

docs/monitoring.md says to "alert on `rollbacks_total`" for lost work.

Trigger: a blackout of 11 minutes. The samples are a real cluster's, before and after one. promtool supplies the time between.

It needs promtool.

**Cause.** `deploy/alerts.yml` takes `delta` over ten minutes. With no leader the series is absent, so the window never has both values.

**Fix.** A recording rule keeps the last count through an outage of any length, and through one of a day that stops Prometheus too. `TidemarkChainStepFailed` had the same gap after an hour, and has such a rule too.

**Test.** `E140_the_rollback_alert_misses_an_outage_of_ten_minutes.py` in `tests/bugs/cases`.
