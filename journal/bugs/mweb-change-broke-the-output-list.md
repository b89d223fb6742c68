# MWEB change put an invalid line into the address file

An independent tester (a model) followed the upgrade to protocol version 4 with a wallet that had paid an MWEB address. The guide's command appended `TXID:null`, and `pawl deposits` credited nothing until that line was removed.

## Cause

Litecoin Core puts the change of such a payment into MWEB, and `listunspent` gives that coin no `vout`.

## Fix

The command skips those coins, and the guide says how they arise. `the_bitcoin_guide_credits_no_own_payment_and_recovers_from_a_conflict` adds such an entry to the wallet's answer, and fails without the change. It costs nothing.
