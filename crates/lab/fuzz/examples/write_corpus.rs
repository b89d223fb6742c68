//! Writes the decoders' valid samples to a directory, as the initial corpus of the `decoders` target.

use std::{env, fs, io, path::PathBuf};

use pawl_fuzz::Decoder;

fn main() -> io::Result<()> {
    let usage_error = || io::Error::other("usage: write_corpus DIRECTORY");
    let directory = PathBuf::from(env::args_os().nth(1).ok_or_else(usage_error)?);
    fs::create_dir_all(&directory)?;
    for (selector, decoder) in (0..).zip(Decoder::ALL) {
        for (index, sample) in decoder.create_samples().into_iter().enumerate() {
            fs::write(
                directory.join(format!("{decoder:?}-{index}")),
                [vec![selector], sample].concat(),
            )?;
        }
    }
    Ok(())
}
