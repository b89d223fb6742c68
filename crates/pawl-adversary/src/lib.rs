//! Malicious miners and signers for the simulator and test networks.
