//! Runs the fuzz targets on seeded inputs.

mod decoders;
mod frame_memory;
mod sessions;
