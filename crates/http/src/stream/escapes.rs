//! Writes text as JSON strings.

/// One quoted part of a key, inside a string. It doubles each separator.
pub fn write_key_part(out: &mut Vec<u8>, text: &[u8], separator: impl Fn(u8) -> bool) {
    out.extend_from_slice(br#"\""#);
    for part in text.split_inclusive(|byte| separator(*byte)) {
        write_escaped(out, part);
        out.extend(part.last().filter(|byte| separator(**byte)));
    }
    out.extend_from_slice(br#"\""#);
}

pub fn write_string(out: &mut Vec<u8>, text: &[u8]) {
    out.push(b'"');
    write_escaped(out, text);
    out.push(b'"');
}

fn write_escaped(out: &mut Vec<u8>, text: &[u8]) {
    if is_plain(text) {
        return out.extend_from_slice(text);
    }
    for &byte in text {
        match byte {
            b'"' | b'\\' => out.extend_from_slice(&[b'\\', byte]),
            b'\n' => out.extend_from_slice(b"\\n"),
            ..b' ' => out.extend_from_slice(format!("\\u{byte:04x}").as_bytes()),
            _ => out.push(byte),
        }
    }
}

/// Nearly all text is. Most values are too short for the compiler's vectors, so it tests eight bytes at a time.
#[inline]
fn is_plain(text: &[u8]) -> bool {
    const ONES: u64 = u64::MAX / 255;
    // The high bit of some byte is set exactly if one of them is less than the bound.
    let below = |word: u64, bound: u8| word.wrapping_sub(ONES * u64::from(bound)) & !word;
    let specials = |bytes: &[u8; 8]| {
        let word = u64::from_ne_bytes(*bytes);
        let equals = |byte: u8| below(word ^ (ONES * u64::from(byte)), 1);
        (below(word, b' ') | equals(b'"') | equals(b'\\')) & (ONES << 7)
    };
    match text.last_chunk() {
        Some(last) => text.as_chunks().0.iter().fold(specials(last), |all, bytes| all | specials(bytes)) == 0,
        None => !text.iter().any(|byte| matches!(byte, ..b' ' | b'"' | b'\\')),
    }
}

#[test]
fn every_byte_is_judged_rightly_at_every_place() {
    for (length, filler, byte) in (1..20).flat_map(|length| {
        [b' ', b'#', b']', 0xff].into_iter().flat_map(move |it| (0..=255).map(move |byte| (length, it, byte)))
    }) {
        for place in 0..length {
            let mut text = vec![filler; length];
            text[place] = byte;
            assert_eq!(is_plain(&text), byte >= b' ' && byte != b'"' && byte != b'\\', "{text:?}");
        }
    }
}
