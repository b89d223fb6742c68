//! The record of a test run and the checkers of the promises.
