//! JSON that is assembled from parts which are encoded once for many clients.

use hyper::body::Bytes;
use serde::Serialize;

/// A shorter part is copied, which costs less than a separate write.
const MIN_SHARED_BYTES: usize = 4096;

/// The result of a call, or the content of a notification.
pub(crate) enum Answer<T> {
    Value(T),
    /// The encoding of a `T`.
    Encoded(JsonText),
}

#[derive(Default)]
pub(crate) struct JsonText {
    pub(super) bytes: Vec<u8>,
    /// Each part precedes the byte of `bytes` at its offset. The offsets ascend.
    pub(super) shared_parts: Vec<(usize, Bytes)>,
}

pub(crate) fn encode_json(value: &impl Serialize) -> Bytes {
    serde_json::to_vec(value).expect("a result has only string keys").into_boxed_slice().into()
}

impl JsonText {
    pub fn append_part(&mut self, part: &Bytes) {
        match part.len() {
            ..MIN_SHARED_BYTES => self.bytes.extend_from_slice(part),
            _ => self.shared_parts.push((self.bytes.len(), part.clone())),
        }
    }

    /// Appends an element to the content of an array.
    pub fn append_element(&mut self, element: &Bytes) {
        if !self.bytes.is_empty() || !self.shared_parts.is_empty() {
            self.bytes.push(b',');
        }
        self.append_part(element);
    }

    /// Returns `page`, with this text as the content of its first array, which is empty.
    pub fn insert_into_page(self, page: &impl Serialize) -> Self {
        let text = serde_json::to_string(page).expect("a page has only string keys");
        let offset = text.find("[]").expect("a page has an empty array") + 1;
        self.enclose(&text[..offset], &text[offset..])
    }

    /// Returns `message`, with this text in place of its last value, which is null.
    pub(super) fn insert_into_message(self, message: &impl Serialize) -> Self {
        let text = serde_json::to_string(message).expect("a message has only string keys");
        let (prefix, suffix) = text.rsplit_once("null").expect("the message's result is null");
        self.enclose(prefix, suffix)
    }

    fn enclose(mut self, prefix: &str, suffix: &str) -> Self {
        self.shared_parts.iter_mut().for_each(|(offset, _)| *offset += prefix.len());
        Self { bytes: [prefix.as_bytes(), &self.bytes, suffix.as_bytes()].concat(), ..self }
    }
}
