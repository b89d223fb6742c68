//! Process launcher, load generator and fault scenarios.
