//! Scripted and random runs on the built-in chain.

mod accountability;
mod attacks;
mod attestation_window;
mod defense;
mod defense_evasion;
mod defense_limits;
mod defense_load;
mod false_starts;
mod flow_control;
mod gossip;
mod lease_proofs;
mod lost_guards;
mod lost_required_block;
mod mass_restart;
mod overload;
mod paced_dials;
mod parameters;
mod rare_honest_blocks;
mod remote_guard;
mod retention;
mod seed_grinding;
mod seed_groups;
mod seeds;
mod signer_faults;
mod start_in_pause;
mod status;
