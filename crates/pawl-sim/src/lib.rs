//! Deterministic simulator of networks of production engines.
