//! Addresses for which anyone can make a valid signature. Rule L6.

use pawl_certificate::Address;

/// The little-endian `y` of the points of order 8.
const ORDER_8_COORDINATES: [[u8; 32]; 2] = [
    *b"\x26\xe8\x95\x8f\xc2\xb2\x27\xb0\x45\xc3\xf4\x89\xf2\xef\x98\xf0\
       \xd5\xdf\xac\x05\xd3\xc6\x33\x39\xb1\x38\x02\x88\x6d\x53\xfc\x05",
    *b"\xc7\x17\x6a\x70\x3d\x4d\xd8\x4f\xba\x3c\x0b\x76\x0d\x10\x67\x0f\
       \x2a\x20\x53\xfa\x2c\x39\xcc\xc6\x4e\xc7\xfd\x77\x92\xac\x03\x7a",
];

/// Returns whether `address` is one of the 14 encodings that ZIP 215 accepts for the eight points
/// of small order. Compares bytes, because decoding a point costs more than executing a transfer.
pub fn has_small_order(address: &Address) -> bool {
    let mut coordinate = address.0;
    coordinate[31] &= 0x7f;
    match coordinate {
        // 0 and 1.
        [0 | 1, rest @ ..] => rest == [0; 31],
        // p - 1, p and p + 1, where p = 2^255 - 19.
        [0xec..=0xee, middle @ .., 0x7f] => middle == [0xff; 30],
        _ => ORDER_8_COORDINATES.contains(&coordinate),
    }
}
