//! One signer's part in Byzantine agreement on checkpoints: rules A1 to A17, T4 to T6 and G6 to G8.
//!
//! [`Voter`] has no sockets, disk, clock or secret key, and computes no pairing. It asks its host to
//! sign, persist and verify, and receives each completion as an input.
//!
//! It consists of components that own their state. Each reads a `View` and writes to an `Outbox`.
//!
//! | Lifetime | Components |
//! |---|---|
//! | Process | `Startup`, `MemberTable`, `VoteLog`, `HintLimiter`, `FutureMessages`, `LatencyEstimate`, `Pinger`, `AttestationCollector` |
//! | Term | `Term`, `ParticipationTracker` |
//! | Height | `Instance`, whose module lists its parts |

mod attestation;
mod future;
mod hints;
mod instance;
mod interface;
mod latency;
mod members;
mod message;
mod outbox;
mod participation;
mod ping;
mod requests;
mod round_durations;
mod schedule;
mod shares;
mod startup;
#[cfg(test)]
mod tests;
mod verification;
mod view;
mod vote_log;
mod voter;

pub use attestation::{PivotTimeAnswer, PivotTimeQuery};
pub use interface::{
    Environment, Misbehavior, VoteKind, VoterCompletion, VoterConfig, VoterOutput, VoterState,
    VoterStatus, VoterTiming,
};
pub use message::{Answer, Proposal, SignVote, VoterMessage};
pub use pawl_signer::{Evidence, Phase, Quorum, Statement, Vote};
pub use requests::RequestId;
pub use schedule::ProposerSchedule;
pub use verification::{VerifyRequest, VerifyResponse};
pub use voter::Voter;
