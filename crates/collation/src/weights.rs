//! Compares texts by the tables of a glibc locale, in time that is in proportion to their length.
//!
//! glibc itself can take seconds. It finds a character by walking a list of thousands, and where accents are compared
//! from the last to the first it walks the whole run again for each. Here the lists are a trie, and each text is divided
//! into its collating elements once. The order must be glibc's, so its slips in such runs are made here too.

use std::cmp::Ordering;
use std::ops::Range;

/// The bits of a rule, of which there is one for each script and level.
const BACKWARD: u8 = 2;
const POSITION: u8 = 4;

/// A locale's tables for multibyte text, as glibc has them in memory.
pub struct Tables<'a> {
    pub levels: usize,
    pub rules: &'a [u8],
    /// For each first byte, its element, or else the negated offset of its list.
    pub first_bytes: &'a [u8],
    pub weights: &'a [u8],
    pub lists: &'a [u8],
    /// The elements of the lists' ranges.
    pub ranges: &'a [u8],
}

/// A character or a contraction. Its top byte is its script, and the rest is the offset of its weights.
#[derive(Clone, Copy)]
struct Element(u32);

#[derive(Default)]
struct Node {
    /// In the order of their bytes.
    children: Vec<(u8, u32)>,
    /// The element that ends here, after its rank. Of those that match, the one that is listed first is taken.
    element: Option<(usize, Element)>,
}

pub struct Weights {
    levels: usize,
    rules: Box<[u8]>,
    weights: Box<[u8]>,
    /// The first 256 are those of the first bytes.
    trie: Vec<Node>,
    /// For each level, whether it counts the elements that are ignored. It is `None` if that depends on the script.
    by_position: Option<Vec<bool>>,
}

fn number(bytes: &[u8], offset: usize) -> Option<i32> {
    Some(i32::from_ne_bytes(*bytes.get(offset..)?.first_chunk()?))
}

impl Weights {
    /// It is `None` if the tables are not laid out as expected.
    pub fn read(tables: &Tables<'_>) -> Option<Weights> {
        let trie = Vec::from_iter((0..256).map(|_| Node::default()));
        let mut this = Weights {
            levels: tables.levels,
            rules: tables.rules.into(),
            weights: tables.weights.into(),
            trie,
            by_position: None,
        };
        for first in 0..256 {
            match number(tables.first_bytes, 4 * first)? {
                element @ 0.. => this.add(first, &[], 0, element)?,
                list => this.add_list(tables, first, list.unsigned_abs() as usize)?,
            }
        }
        this.by_position = (0..this.levels).map(|level| this.is_by_position(level)).collect();
        Some(this)
    }

    fn is_by_position(&self, level: usize) -> Option<bool> {
        let rules = self.trie.iter().filter_map(|node| self.rule(node.element?.1, level));
        let mut answers = rules.map(|rule| rule & POSITION != 0);
        answers.next().filter(|first| answers.all(|other| other == *first))
    }

    /// Each entry has a number, a length and the bytes after the first. A range has those of its last character too. The
    /// last entry has no bytes, and so matches anything.
    fn add_list(&mut self, tables: &Tables<'_>, first: usize, mut offset: usize) -> Option<()> {
        loop {
            let (found, length) =
                (number(tables.lists, offset)?, usize::from(*tables.lists.get(offset + 4)?));
            let size = if found < 0 { 2 * length } else { length };
            let (low, high) = tables.lists.get(offset + 5..offset + 5 + size)?.split_at(length);
            if found >= 0 {
                self.add(first, low, offset, found)?;
            } else {
                let ((low, stem), (high, same)) = (low.split_last()?, high.split_last()?);
                (stem == same).then_some(())?;
                for (place, last) in (found.unsigned_abs() as usize..).zip(*low..=*high) {
                    self.add(first, &[stem, &[last]].concat(), offset, number(tables.ranges, 4 * place)?)?;
                }
            }
            if length == 0 {
                return Some(());
            }
            offset += 4 + (1 + size).next_multiple_of(4);
        }
    }

    fn add(&mut self, mut node: usize, rest: &[u8], rank: usize, element: i32) -> Option<()> {
        let element = Element(element.try_into().ok()?);
        let last = self.levels.checked_sub(1)?;
        self.rule(element, last).zip(self.weights_of(element, last))?;
        for byte in rest {
            let (new, children) = (self.trie.len() as u32, &mut self.trie[node].children);
            let place = children.partition_point(|(other, _)| other < byte);
            if children.get(place).is_none_or(|(other, _)| other != byte) {
                children.insert(place, (*byte, new));
            }
            node = children[place].1 as usize;
            self.trie.resize_with(self.trie.len().max(node + 1), Node::default);
        }
        self.trie[node].element.get_or_insert((rank, element));
        Some(())
    }

    fn rule(&self, element: Element, level: usize) -> Option<u8> {
        self.rules.get((element.0 >> 24) as usize * self.levels + level).copied()
    }

    /// An element has a length and so many weights for each level. With none, it is ignored at that level.
    fn weights_of(&self, element: Element, level: usize) -> Option<&[u8]> {
        let mut offset = (element.0 & 0xff_ffff) as usize;
        for _ in 0..level {
            offset += 1 + usize::from(*self.weights.get(offset)?);
        }
        self.weights.get(offset + 1..offset + 1 + usize::from(*self.weights.get(offset)?))
    }

    /// Takes the first element off a text. A character that the locale lacks is an element for each of its bytes.
    fn take_element(&self, text: &mut &[u8]) -> Option<Element> {
        let mut node = &self.trie[usize::from(*text.first().filter(|byte| **byte != 0)?)];
        let (mut best, mut length) = (node.element.expect("every list ends in a match"), 1);
        for (index, byte) in text.iter().enumerate().skip(1) {
            let Ok(place) = node.children.binary_search_by_key(byte, |(byte, _)| *byte) else { break };
            node = &self.trie[node.children[place].1 as usize];
            if let Some(longer) = node.element.filter(|(rank, _)| *rank < best.0) {
                (best, length) = (longer, index + 1);
            }
        }
        *text = &text[length..];
        Some(best.1)
    }

    pub fn compare(&self, a: &str, b: &str) -> Ordering {
        let [mut a, mut b] = [a, b].map(|text| Text { rest: text.as_bytes(), elements: Vec::new() });
        let first = match (a.element(self, 0), b.element(self, 0)) {
            (Some(first), Some(_)) => first,
            (a, b) => return a.is_some().cmp(&b.is_some()),
        };
        let by_level = |level| {
            let (a, b) = (Level::of(self, &mut a, level), Level::of(self, &mut b, level));
            match self.rule(first, level).is_some_and(|rule| rule & POSITION != 0) {
                true => a.cmp(b),
                false => a.flat_map(|(_, weights)| weights).cmp(b.flat_map(|(_, weights)| weights)),
            }
        };
        (0..self.levels).map(by_level).find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
    }

    /// Up to `most_bytes` of a key that is in the order of [`Weights::compare`]. A zero ends each level, and at a level by
    /// position each element too. The weights are escaped so that none begins with the least byte or the greatest.
    pub fn sort_key(&self, text: &str, most_bytes: usize) -> Option<Vec<u8>> {
        let (by_position, mut key) = (self.by_position.as_ref()?, Vec::new());
        let mut text = Text { rest: text.as_bytes(), elements: Vec::new() };
        if text.element(self, 0).is_none() {
            return Some(key);
        }
        'levels: for (level, is_by_position) in by_position.iter().copied().enumerate() {
            for (ignored, weights) in Level::of(self, &mut text, level) {
                if is_by_position && ignored > 0 {
                    key.push(u8::MAX);
                    key.extend((ignored as u32).to_be_bytes());
                }
                for weight in weights.iter().copied() {
                    let escaped = weight.clamp(1, u8::MAX - 1);
                    key.push(escaped);
                    key.extend((escaped == 1 || escaped == u8::MAX - 1).then_some(weight));
                }
                key.extend(is_by_position.then_some(0));
                if key.len() >= most_bytes {
                    break 'levels;
                }
            }
            key.push(0);
        }
        key.truncate(most_bytes);
        key.shrink_to_fit();
        Some(key)
    }
}

/// A text, which is divided only as far as a comparison needs.
struct Text<'a> {
    rest: &'a [u8],
    elements: Vec<Element>,
}

impl Text<'_> {
    /// Those before it must have been asked for.
    fn element(&mut self, weights: &Weights, index: usize) -> Option<Element> {
        if index == self.elements.len() {
            self.elements.push(weights.take_element(&mut self.rest)?);
        }
        Some(self.elements[index])
    }
}

/// A text's weights at one level, each with the number of elements that were ignored just before it.
struct Level<'w, 't, 'a> {
    weights: &'w Weights,
    text: &'t mut Text<'a>,
    level: usize,
    /// The first element that has not been looked at.
    next: usize,
    /// What `next` was when weights were last given, or a run was last found.
    mark: usize,
    /// The rest of a run that is read backwards, and the element that ended it.
    run: Range<usize>,
    after_run: Option<Element>,
}

impl<'w, 't, 'a> Level<'w, 't, 'a> {
    fn of(weights: &'w Weights, text: &'t mut Text<'a>, level: usize) -> Self {
        Level { weights, text, level, next: 0, mark: 0, run: 0..0, after_run: None }
    }

    fn next_element(&mut self) -> Option<Element> {
        if let Some(index) = self.run.next_back() {
            return Some(self.text.elements[index]);
        } else if let Some(element) = self.after_run.take() {
            return Some(element);
        }
        let (start, mut length) = (self.next, 0_usize);
        while let Some(element) = self.text.element(self.weights, self.next) {
            self.next += 1;
            if self.weights.rule(element, self.level).is_some_and(|rule| rule & BACKWARD == 0) {
                self.after_run = Some(element);
                break;
            }
            length += 1;
        }
        if length == 0 {
            return self.after_run.take();
        }
        // glibc passes over the last but one of a run that something follows. And if it has just ignored some elements,
        // it takes the run to begin with those.
        let rest = (length - 1).saturating_sub(self.after_run.is_some().into());
        (self.run, self.mark) = (self.mark..self.mark + rest, self.next);
        Some(self.text.elements[start + length - 1])
    }
}

impl<'w> Iterator for Level<'w, '_, '_> {
    type Item = (usize, &'w [u8]);

    fn next(&mut self) -> Option<Self::Item> {
        let mut ignored = 0;
        loop {
            let element = self.next_element()?;
            let weights =
                self.weights.weights_of(element, self.level).expect("it was checked when it was added");
            if !weights.is_empty() {
                self.mark = self.next;
                return Some((ignored, weights));
            }
            ignored += 1;
        }
    }
}
