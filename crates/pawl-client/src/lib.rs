//! Typed RPC client and verified deposit stream.
