# Alerts fired on healthy networks

**Found by** independent testers (models), and by a developer (a model) for slow blocks.

| How it showed | Cause | Fix |
|---|---|---|
| With 150 s blocks, the service's `/ready` failed and `PawlDepositsStalled` fired. `PawlNoCheckpoint` fired in long gaps. | Each assumed a checkpoint every few seconds. | A wait of up to 20 block intervals is no stall. For the service, most current nodes must also report its height and no pause. |
| `PawlNoCheckpoint` fired with a clock that was 6 minutes ahead. | The age counts from the certified time. | It does not fire while the height rises. |
| `PawlSignerNotSigning` fired on every standby. | A standby has seats, and signs nothing. | The rule excludes it. |

**Cost.** If mining stops on such a chain, the alerts take 50 minutes. An earlier bound would fire by chance: a gap of `n` intervals has the probability e^-n. A pause of finality still fires within two minutes.

**Tests.** `alerts.rs` has a firing case for every rule. Also `service_is_ready_between_slow_blocks_until_finality_pauses`.
