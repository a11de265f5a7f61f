//! Deflate (RFC 1951) for a text that is compressed once, such as a query's first rows.
//!
//! zlib clears 128 KiB for each text, copies the text to a window, and indexes most of its bytes. For a page of rows that takes
//! longer than reading them. This has a table of 8 KiB and skips what it has matched. See `journal/cheaper-openings.md`.

/// Each block has its own codes. A block that is stored can be no longer than 65,535 bytes.
const BLOCK_BYTES: usize = 48 << 10;
const HASH_BITS: u32 = 12;
/// A shorter match would save next to nothing, and would hide a longer one.
const SHORTEST_MATCH: usize = 5;
const LONGEST_MATCH: usize = 258;
const FURTHEST_MATCH: usize = 32 << 10;

const END_OF_BLOCK: usize = 256;
/// The sizes of the alphabets: of literals and lengths, of distances, and of the lengths of their codes.
const SYMBOLS: usize = 286;
const DISTANCES: usize = 30;
const HEADER_ORDER: [usize; 19] = [16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15];

/// Appends blocks that refer to nothing before them, are not marked final, and end on a byte boundary.
pub fn deflate(out: &mut Vec<u8>, text: &[u8]) {
    let mut table = [0; 1 << HASH_BITS];
    for start in (0..text.len()).step_by(BLOCK_BYTES) {
        let text = &text[..text.len().min(start + BLOCK_BYTES)];
        if !Block::of(text, start, &mut table).write(out) {
            store(out, &text[start..]);
        }
    }
}

/// Appends a block that is not compressed.
pub fn store(out: &mut Vec<u8>, text: &[u8]) {
    let length = u16::try_from(text.len()).expect("a stored block is short");
    for part in [&[0], &length.to_le_bytes()[..], &(!length).to_le_bytes(), text] {
        out.extend_from_slice(part);
    }
}

/// A symbol, and the bits that follow its code.
#[derive(Clone, Copy)]
struct Symbol {
    number: u16,
    extra: u16,
    extra_bits: u8,
}

impl Symbol {
    /// Lengths and distances are both cut into ranges, of which so many bits tell apart those within a doubling.
    #[inline]
    fn ranged(first: u16, value: u16, bits: u32) -> Symbol {
        let extra_bits = (value | 1 << bits).ilog2() - bits;
        let number = first + ((extra_bits as u16) << bits) + (value >> extra_bits);
        Symbol { number, extra: value & ((1 << extra_bits) - 1), extra_bits: extra_bits as u8 }
    }

    #[inline]
    fn of_length(length: u16) -> Symbol {
        match usize::from(length) {
            LONGEST_MATCH => Symbol { number: 285, extra: 0, extra_bits: 0 },
            _ => Symbol::ranged(257, length - 3, 2),
        }
    }

    #[inline]
    fn of_distance(distance: u16) -> Symbol {
        Symbol::ranged(0, distance - 1, 1)
    }
}

/// So many literals, and then a copy of earlier bytes.
struct Match {
    literals: u16,
    length: u16,
    distance: u16,
}

struct Block<'a> {
    text: &'a [u8],
    matches: Vec<Match>,
    /// How often each symbol is used.
    symbols: [u32; SYMBOLS],
    distances: [u32; DISTANCES],
    extra_bits: usize,
}

#[inline]
fn word_at(text: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(text[at..at + 8].try_into().expect("eight bytes"))
}

#[inline]
fn common_length(earlier: &[u8], later: &[u8]) -> usize {
    let mut length = 0;
    for (one, other) in earlier.as_chunks().0.iter().zip(later.as_chunks().0) {
        match u64::from_le_bytes(*one) ^ u64::from_le_bytes(*other) {
            0 => length += 8,
            difference => return length + difference.trailing_zeros() as usize / 8,
        }
    }
    length + earlier[length..].iter().zip(&later[length..]).take_while(|(one, other)| one == other).count()
}

impl Block<'_> {
    /// The block from `start` on. The table has the low bits of the last place at which each hash was seen.
    fn of<'a>(text: &'a [u8], start: usize, table: &mut [u16; 1 << HASH_BITS]) -> Block<'a> {
        let matches = Vec::with_capacity((text.len() - start) / 16);
        let (symbols, distances) = ([0; SYMBOLS], [0; DISTANCES]);
        let mut block = Block { text: &text[start..], matches, symbols, distances, extra_bits: 0 };
        let (mut at, mut done) = (start, start);
        while at + 8 <= text.len() {
            let first_bytes = |at| word_at(text, at) << (64 - 8 * SHORTEST_MATCH);
            let hash = first_bytes(at).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - HASH_BITS);
            let seen = std::mem::replace(&mut table[hash as usize], at as u16);
            let distance = usize::from((at as u16).wrapping_sub(seen));
            if !(1..=FURTHEST_MATCH.min(at)).contains(&distance)
                || first_bytes(at - distance) != first_bytes(at)
            {
                // It hurries through a text that does not repeat.
                at += 1 + (at - done) / 128;
                continue;
            }
            while at > done.max(distance) && text[at - 1] == text[at - 1 - distance] {
                at -= 1;
            }
            let length = common_length(&text[at - distance..], &text[at..text.len().min(at + LONGEST_MATCH)]);
            block.add(&text[done..at], length as u16, distance as u16);
            (at, done) = (at + length, at + length);
        }
        text[done..].iter().for_each(|byte| block.symbols[usize::from(*byte)] += 1);
        block.symbols[END_OF_BLOCK] = 1;
        block
    }

    #[inline]
    fn add(&mut self, literals: &[u8], length: u16, distance: u16) {
        literals.iter().for_each(|byte| self.symbols[usize::from(*byte)] += 1);
        let (of_length, of_distance) = (Symbol::of_length(length), Symbol::of_distance(distance));
        self.symbols[usize::from(of_length.number)] += 1;
        self.distances[usize::from(of_distance.number)] += 1;
        self.extra_bits += usize::from(of_length.extra_bits + of_distance.extra_bits);
        self.matches.push(Match { literals: literals.len() as u16, length, distance });
    }

    /// Writes nothing and returns false if the text is shorter as it is.
    fn write(&self, out: &mut Vec<u8>) -> bool {
        let (symbols, distances) = (Code::of(&self.symbols, 15), Code::of(&self.distances, 15));
        let header = header([&symbols.lengths[..], &distances.lengths]);
        let mut counts = [0; HEADER_ORDER.len()];
        header.iter().for_each(|symbol| counts[usize::from(symbol.number)] += 1);
        let lengths = Code::of(&counts, 7);
        let header_bits = 17 + 3 * HEADER_ORDER.len() + lengths.bits_for(&counts);
        let extra_bits = self.extra_bits + header.iter().map(|it| usize::from(it.extra_bits)).sum::<usize>();
        let bits =
            header_bits + extra_bits + symbols.bits_for(&self.symbols) + distances.bits_for(&self.distances);
        // An empty stored block follows, which takes three bits and then begins a byte.
        let (start, bytes) = (out.len(), (bits + 3).div_ceil(8));
        if bytes > self.text.len() {
            return false;
        }
        out.resize(start + bytes + 8, 0);
        let mut writer = Writer { out: &mut out[start..], at: 0, pending: 0, bits: 0 };
        // It is not final, has codes of its own, and lists all of each alphabet.
        for (value, bits) in [(0b100, 3), (SYMBOLS - 257, 5), (DISTANCES - 1, 5), (HEADER_ORDER.len() - 4, 4)]
        {
            writer.put((value as u64, bits));
        }
        HEADER_ORDER.iter().for_each(|number| writer.put((lengths.lengths[*number].into(), 3)));
        header.iter().for_each(|symbol| writer.put(lengths.with_extra(*symbol)));
        let mut rest = self.text;
        for Match { literals, length, distance } in &self.matches {
            let (literals, copied) = rest.split_at(usize::from(*literals));
            literals.iter().for_each(|byte| writer.put(symbols.get(usize::from(*byte))));
            writer.put(symbols.with_extra(Symbol::of_length(*length)));
            writer.put(distances.with_extra(Symbol::of_distance(*distance)));
            rest = &copied[usize::from(*length)..];
        }
        rest.iter().for_each(|byte| writer.put(symbols.get(usize::from(*byte))));
        writer.put(symbols.get(END_OF_BLOCK));
        out.truncate(start + bytes);
        out.extend_from_slice(&[0, 0, 0xff, 0xff]);
        true
    }
}

/// The lengths of the codes, with each run of zeros as one symbol.
fn header(alphabets: [&[u8]; 2]) -> Vec<Symbol> {
    let mut all = Vec::with_capacity(SYMBOLS + DISTANCES);
    let runs = alphabets.into_iter().flat_map(|lengths| lengths.chunk_by(|one, next| one | next == 0));
    for run in runs.flat_map(|run| run.chunks(138)) {
        match run.len() as u16 {
            ..3 => all.extend(run.iter().map(|it| Symbol { number: (*it).into(), extra: 0, extra_bits: 0 })),
            zeros @ 3..11 => all.push(Symbol { number: 17, extra: zeros - 3, extra_bits: 3 }),
            zeros => all.push(Symbol { number: 18, extra: zeros - 11, extra_bits: 7 }),
        }
    }
    all
}

/// A canonical Huffman code. The length of a symbol that is not used is zero.
struct Code<const N: usize> {
    lengths: [u8; N],
    /// The first bit of each is its lowest.
    words: [u16; N],
}

impl<const N: usize> Code<N> {
    fn of(counts: &[u32; N], longest: u8) -> Code<N> {
        // Each leaf is a count, and then a symbol. Some inflaters refuse a code that has fewer than two.
        let (mut leaves, mut used) = ([0; N], 0);
        for (symbol, count) in counts.iter().enumerate() {
            leaves[used] = count << 9 | symbol as u32;
            used += usize::from(*count > 0);
        }
        for symbol in (0..2).filter(|symbol| counts[*symbol] == 0).take(2usize.saturating_sub(used)) {
            (leaves[used], used) = (1 << 9 | symbol as u32, used + 1);
        }
        let leaves = &mut leaves[..used];
        leaves.sort_unstable();
        // If the tree is too deep, the rarest symbols are taken to be less rare.
        let depths = (0..).map(|doublings| depths::<N>(leaves, 1 << doublings));
        let depths = { depths }.find(|depths| depths.iter().all(|depth| *depth <= longest));
        let (mut lengths, mut of_length) = ([0; N], [0u16; 16]);
        for (leaf, depth) in leaves.iter().zip(depths.expect("equal counts give a shallow tree")) {
            lengths[(leaf & 511) as usize] = depth;
            of_length[usize::from(depth)] += 1;
        }
        let (mut next, mut words) = ([0u16; 16], [0; N]);
        (1..16).for_each(|length| next[length] = (next[length - 1] + of_length[length - 1]) << 1);
        for (word, length) in words.iter_mut().zip(lengths).filter(|(_, length)| *length > 0) {
            *word = next[usize::from(length)].reverse_bits() >> (16 - length);
            next[usize::from(length)] += 1;
        }
        Code { lengths, words }
    }

    fn bits_for(&self, counts: &[u32; N]) -> usize {
        counts.iter().zip(self.lengths).map(|(count, length)| count * u32::from(length)).sum::<u32>() as usize
    }

    #[inline]
    fn get(&self, symbol: usize) -> (u64, u32) {
        (self.words[symbol].into(), self.lengths[symbol].into())
    }

    #[inline]
    fn with_extra(&self, Symbol { number, extra, extra_bits }: Symbol) -> (u64, u32) {
        let (word, length) = self.get(number.into());
        (word | u64::from(extra) << length, length + u32::from(extra_bits))
    }
}

/// The depth of each of the ascending leaves in Huffman's tree. The inner nodes are made in ascending order too, so the lightest
/// node is always the next leaf or the next inner one.
fn depths<const N: usize>(leaves: &[u32], least_count: u32) -> [u8; N] {
    let (mut weights, mut of_leaves, mut of_inner) = ([0; N], [0u16; N], [0u16; N]);
    let (root, mut leaf, mut inner) = (leaves.len() - 2, 0, 0);
    for node in 0..=root {
        for _ in 0..2 {
            let count = leaves.get(leaf).map_or(u32::MAX, |leaf| least_count.max(leaf >> 9));
            if inner < node && weights[inner] < count {
                (weights[node], of_inner[inner], inner) =
                    (weights[node] + weights[inner], node as u16, inner + 1);
            } else {
                (weights[node], of_leaves[leaf], leaf) = (weights[node] + count, node as u16, leaf + 1);
            }
        }
    }
    let (mut inner_depths, mut depths) = ([0; N], [0; N]);
    (0..root).rev().for_each(|node| inner_depths[node] = inner_depths[usize::from(of_inner[node])] + 1);
    (0..leaves.len()).for_each(|leaf| depths[leaf] = inner_depths[usize::from(of_leaves[leaf])] + 1);
    depths
}

/// Writes bits from the lowest up, into bytes of which the last eight are spare.
struct Writer<'a> {
    out: &'a mut [u8],
    at: usize,
    /// The bits of the byte at that place.
    pending: u64,
    bits: u32,
}

impl Writer<'_> {
    #[inline]
    fn put(&mut self, (value, bits): (u64, u32)) {
        let (all, bits) = (self.pending | value << self.bits, self.bits + bits);
        self.out[self.at..self.at + 8].copy_from_slice(&all.to_le_bytes());
        (self.at, self.pending, self.bits) = (self.at + bits as usize / 8, all >> (bits & !7), bits % 8);
    }
}

#[cfg(test)]
mod tests {
    use flate2::{Compress, Compression, Decompress, FlushCompress, FlushDecompress};
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Returns the compressed length.
    fn check(text: &[u8]) -> usize {
        let (mut out, mut inflated) = (vec![0xff], Vec::with_capacity(text.len() + 2));
        deflate(&mut out, text);
        let length = out.len() - 1;
        // Another block must be able to follow.
        store(&mut out, b"!");
        Decompress::new(false).decompress_vec(&out[1..], &mut inflated, FlushDecompress::Sync).unwrap();
        assert!(inflated.pop() == Some(b'!') && inflated == text);
        assert!(length <= text.len() + 5 * text.len().div_ceil(BLOCK_BYTES));
        length
    }

    #[test]
    fn any_mix_of_literals_and_copies_inflates_to_itself() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..600 {
            let (most, last_byte) = (1 << random.random_range(0..18), 255 >> random.random_range(0..8));
            let (length, mut text) = (random.random_range(0..=most), Vec::<u8>::new());
            while text.len() < length {
                let (scale, reach) = (1 << random.random_range(0..10), 1 << random.random_range(0..18));
                let distance =
                    random.random_range(0..=text.len().min(reach)) * random.random_range(0..2usize);
                for _ in 0..random.random_range(1..=scale) {
                    let copied = text.get(text.len() - distance).copied();
                    text.push(copied.unwrap_or_else(|| random.random_range(0..=last_byte)));
                }
            }
            check(&text);
        }
    }

    #[test]
    fn every_length_and_the_furthest_distances_inflate() {
        (0..600).chain(BLOCK_BYTES - 9..BLOCK_BYTES + 9).for_each(|length| _ = check(&vec![0; length]));
        for distance in (FURTHEST_MATCH - 2..FURTHEST_MATCH + 3).chain(65_534..65_539) {
            let once = [&b"a phrase that comes twice"[..], &vec![0; distance - 25]].concat();
            assert!(check(&once.repeat(2)) < 1000);
        }
    }

    #[test]
    fn a_code_is_whole_and_within_its_bound_however_uneven_the_counts() {
        let mut counts = [1; 19];
        (2..19).for_each(|it| counts[it] = counts[it - 1] + counts[it - 2] + 1);
        for longest in [7, 15] {
            let lengths = Code::of(&counts, longest).lengths;
            assert_eq!(lengths.map(|length| 1 << (longest - length)).iter().sum::<u32>(), 1 << longest);
        }
        let mut text = Vec::from_iter((0..).zip(counts).flat_map(|(byte, count)| vec![byte; count as usize]));
        text.shuffle(&mut StdRng::seed_from_u64(1));
        check(&text);
    }

    #[test]
    fn rows_are_about_as_short_as_with_zlib() {
        let mut random = StdRng::seed_from_u64(1);
        let text = String::from_iter((0..50).map(|_| {
            let (id, owner) = (random.random::<u32>(), random.random::<u16>());
            format!(r#",{{"key":"{id}","value":{{"id":"{id}","owner":"{owner}"}},"headers":{{"operation":"insert"}}}}"#)
        }));
        let (mut zlib, mut theirs) =
            (Compress::new(Compression::new(2), false), Vec::with_capacity(text.len()));
        zlib.compress_vec(text.as_bytes(), &mut theirs, FlushCompress::Sync).unwrap();
        assert!(check(text.as_bytes()) < theirs.len() * 11 / 10);
    }
}
