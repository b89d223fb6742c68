//! Config files, keystores and output.

mod config;
mod keystore;
mod line_writer;
