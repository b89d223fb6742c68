# N84: `profile check` accepted address versions in the wrong order

**Found by** an independent tester (a model): `[196, 58]` passed beside a node that displays 58.

**Cause.** The check compared the script that `validateaddress` returns, and not its address.

**Fix.** `pawl profile check` also compares the address with the one that pawl would display. Other commands do not, because a running network cannot change its profile.

**Test.** A row of the wrong profiles in `profile_guide.sh`.
