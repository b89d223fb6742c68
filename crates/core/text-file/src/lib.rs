//! Reads the text files that users supply: saved in UTF-8 or UTF-16, or piped.

use std::{
    env,
    fs::{self, File},
    io::{self, BufReader, Cursor, Read},
    os::{fd::AsFd, unix::fs::FileTypeExt},
    path::{self, Path, PathBuf},
    sync::Arc,
};

use encoding_rs_io::DecodeReaderBytes;

const STANDARD_INPUT_PATH: &str = "/dev/stdin";

/// Yields UTF-8 without a byte order mark, unless the file has another 8-bit encoding.
pub type TextReader = BufReader<Box<dyn Read + Send>>;

/// Replaces `-` by standard input, and a `~` that no shell has expanded by the home directory.
pub fn expand_path(path: &Path) -> PathBuf {
    match (path.strip_prefix("~"), env::home_dir()) {
        _ if path == Path::new("-") => STANDARD_INPUT_PATH.into(),
        (Ok(rest), Some(home_directory)) if !path.exists() => home_directory.join(rest),
        _ => path.into(),
    }
}

/// Returns the directory against which the paths inside the file at `path` are resolved. For a file
/// that is passed as a descriptor, that is the working directory.
pub fn get_base_directory(path: &Path) -> io::Result<PathBuf> {
    let path = path::absolute(expand_path(path))?;
    let is_descriptor =
        [STANDARD_INPUT_PATH, "/dev/fd", "/proc"].iter().any(|prefix| path.starts_with(prefix));
    path.parent().filter(|_| !is_descriptor).map_or_else(env::current_dir, |it| Ok(it.into()))
}

/// Returns whether the file at `path` can be read only once.
pub fn is_pipe(path: &Path) -> bool {
    let file_type = fs::metadata(expand_path(path)).map(|metadata| metadata.file_type());
    file_type.is_ok_and(|it| it.is_fifo() || it.is_socket())
}

fn open_file(path: &Path) -> io::Result<File> {
    let path = expand_path(path);
    // A parent process may pass a socket, which cannot be opened by its path.
    match path == Path::new(STANDARD_INPUT_PATH) && is_pipe(&path) {
        true => Ok(io::stdin().as_fd().try_clone_to_owned()?.into()),
        false => File::open(path),
    }
}

fn decode_text(mut reader: impl Read + Send + 'static) -> io::Result<TextReader> {
    let mut prefix = Vec::new();
    reader.by_ref().take(4).read_to_end(&mut prefix)?;
    let refuse = |reason| Err(io::Error::new(io::ErrorKind::InvalidData, reason));
    let byte_order_mark: &[u8] = match prefix[..] {
        [0x1f, 0x8b, ..] => return refuse("it is compressed with gzip; decompress it"),
        [b'P', b'K', 3, 4] | [0xd0, 0xcf, 0x11, 0xe0] => {
            return refuse("it is a ZIP archive or an office document; save it as text or CSV");
        }
        [0xff, 0xfe, 0, 0] | [0, 0, 0xfe, 0xff] => {
            return refuse("it is in UTF-32; save it in UTF-8");
        }
        // The decoder recognizes a byte order mark only if another byte follows.
        [0xff, 0xfe] | [0xfe, 0xff] => return decode_text(io::empty()),
        // ASCII in UTF-16.
        [1..0x80, 0, 1..=0xff, 0] => &[0xff, 0xfe],
        [0, 1..0x80, 0, 1..=0xff] => &[0xfe, 0xff],
        _ => &[],
    };
    let bytes = byte_order_mark.chain(Cursor::new(prefix)).chain(reader);
    Ok(BufReader::new(Box::new(DecodeReaderBytes::new(bytes))))
}

/// Opens the file at `path`, which [`expand_path`] applies to, for one pass.
pub fn open_text_file(path: &Path) -> io::Result<TextReader> {
    decode_text(open_file(path)?)
}

/// A file that is read in several passes. The content of a pipe is held in memory.
pub struct TextFile {
    path: PathBuf,
    piped_bytes: Option<Arc<[u8]>>,
}

impl TextFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        let read_pipe = || {
            let mut bytes = Vec::new();
            open_file(path)?.read_to_end(&mut bytes).map(|_| bytes.into())
        };
        Ok(Self { path: path.into(), piped_bytes: is_pipe(path).then(read_pipe).transpose()? })
    }

    pub fn create_reader(&self) -> io::Result<TextReader> {
        match &self.piped_bytes {
            Some(bytes) => decode_text(Cursor::new(bytes.clone())),
            None => open_text_file(&self.path),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{io::Write, os::fd::AsRawFd};

    use super::*;

    fn decode_bytes(bytes: Vec<u8>) -> Result<String, String> {
        decode_text(Cursor::new(bytes)).and_then(io::read_to_string).map_err(|it| it.to_string())
    }

    #[test]
    fn utf_8_and_utf_16_give_the_same_text_with_or_without_a_byte_order_mark() {
        for expected in ["{\"name\": \"café\"}\r\n", "ab", ""] {
            for text in [expected.to_owned(), format!("\u{feff}{expected}")] {
                let encode = |to_bytes: fn(u16) -> [u8; 2]| {
                    Vec::from_iter(text.encode_utf16().flat_map(to_bytes))
                };
                for bytes in
                    [encode(u16::to_le_bytes), encode(u16::to_be_bytes), text.clone().into()]
                {
                    assert_eq!(decode_bytes(bytes).as_deref(), Ok(expected), "{text:?}");
                }
            }
        }
    }

    #[test]
    fn error_names_the_format_of_a_binary_file() {
        for (bytes, expected) in
            [(b"\x1f\x8b\x08\0", "gzip"), (b"PK\x03\x04", "ZIP"), (b"\xff\xfe\0\0", "UTF-32")]
        {
            assert!(decode_bytes(bytes.into()).unwrap_err().contains(expected), "{expected}");
        }
    }

    #[test]
    fn pipe_gives_the_same_text_in_each_pass() {
        let (reader, mut writer) = io::pipe().unwrap();
        writer.write_all(b"text").unwrap();
        drop(writer);
        let path = PathBuf::from(format!("/dev/fd/{}", reader.as_raw_fd()));
        let file = TextFile::open(&path).unwrap();
        for _ in 0..2 {
            assert_eq!(file.create_reader().and_then(io::read_to_string).unwrap(), "text");
        }
        assert_eq!(get_base_directory(&path).unwrap(), env::current_dir().unwrap());
    }
}
