# A locked database fired no alert

An independent tester (a model) found it. The service restarted every 62 s and credited nothing, without an alert.

**Cause.** Each restart reset the age that the rule reads.

**Fix.** The rule also fires if the credited height has not changed for two minutes.

**Cost.** None.

**Test.** A case of `service_alerts_fire_only_for_their_faults`.
