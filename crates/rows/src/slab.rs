//! A group's rows by number. A row keeps its number when it is updated, so an order need not change unless its key does.

use bytes::Bytes;
use sv_model::{Row, WIDE_VALUE_BYTES};

use crate::memory::SHARING_BYTES;
use crate::wide_rows::{HANDLE_BYTES, is_wide};

pub(crate) type RowId = u32;

pub(crate) const BLOCK_ROWS: usize = 32;
const _: () = assert!(BLOCK_ROWS * WIDE_VALUE_BYTES <= u16::MAX as usize);

#[derive(Clone, Default)]
struct Block {
    /// The narrow rows, end to end.
    packed: Bytes,
    ends: [u16; BLOCK_ROWS],
    /// Each wide row has [memory of its own](crate::wide_rows), so that a change to its neighbour does not copy it.
    wide: Box<[(u8, Row)]>,
}

impl Block {
    fn new(rows: &[Row]) -> Block {
        let length = rows.iter().map(|row| narrow_part(row).len()).sum();
        let (mut packed, mut ends) = (Vec::with_capacity(length), [length as u16; BLOCK_ROWS]);
        for (row, end) in rows.iter().zip(&mut ends) {
            packed.extend_from_slice(narrow_part(row));
            *end = packed.len() as u16;
        }
        let wide = (0..).zip(rows).filter(|(_, row)| is_wide(row)).map(|(place, row)| (place, row.clone()));
        Block { packed: packed.into(), ends, wide: wide.collect() }
    }

    fn range(&self, place: usize) -> std::ops::Range<usize> {
        place.checked_sub(1).map_or(0, |before| self.ends[before].into())..self.ends[place].into()
    }

    fn set(&mut self, place: usize, row: &Row) {
        let (old, new) = (self.range(place), narrow_part(row));
        self.packed = [&self.packed[..old.start], new, &self.packed[old.end..]].concat().into();
        self.ends[place..].iter_mut().for_each(|end| *end = *end - old.len() as u16 + new.len() as u16);
        let others = std::mem::take(&mut self.wide).into_iter().filter(|it| usize::from(it.0) != place);
        self.wide = others.chain(is_wide(row).then(|| (place as u8, row.clone()))).collect();
    }

    /// What it takes, and the size of its wide rows, which are charged by themselves.
    fn bytes(&self) -> [usize; 2] {
        let own =
            SHARING_BYTES + self.packed.len() + size_of_val(&*self.wide) + self.wide.len() * HANDLE_BYTES;
        [own, self.wide.iter().map(|it| it.1.encoded().len()).sum()]
    }
}

fn narrow_part(row: &Row) -> &[u8] {
    if is_wide(row) { &[] } else { row.encoded() }
}

#[derive(Clone, Default)]
pub(crate) struct Slab {
    blocks: Vec<Block>,
    /// No row has this number or a greater one.
    end: RowId,
    /// The numbers of deleted rows.
    free: Vec<RowId>,
    /// The sums of the blocks' [bytes](Block::bytes).
    bytes: [usize; 2],
}

impl Slab {
    /// A slab that shares the rows' memory, for one read. It is never changed or weighed.
    pub fn borrowing(rows: Vec<Row>) -> Slab {
        let (end, mut rows) = (rows.len() as RowId, rows.into_iter());
        let block =
            |_| Block { wide: (0..).zip(rows.by_ref().take(BLOCK_ROWS)).collect(), ..Block::default() };
        Slab { blocks: (0..end).step_by(BLOCK_ROWS).map(block).collect(), end, ..Slab::default() }
    }

    /// Adds a block of rows, and returns their numbers. All the earlier blocks must be full.
    pub fn push_block(&mut self, rows: &[Row]) -> std::ops::Range<RowId> {
        debug_assert!(rows.len() <= BLOCK_ROWS && self.end as usize == self.blocks.len() * BLOCK_ROWS);
        let block = Block::new(rows);
        self.bytes = [0, 1].map(|kind| self.bytes[kind] + block.bytes()[kind]);
        self.blocks.push(block);
        self.end += rows.len() as RowId;
        self.end - rows.len() as RowId..self.end
    }

    pub fn shrink(&mut self) {
        // A copy, since the allocator may not give back the end of a buffer that is shrunk.
        self.blocks = Vec::from_iter(self.blocks.drain(..));
    }

    pub fn end(&self) -> RowId {
        self.end
    }

    pub fn len(&self) -> usize {
        self.end as usize - self.free.len()
    }

    /// It is empty if no row has the number.
    #[inline]
    pub fn row(&self, id: RowId) -> Row {
        let (block, place) = (&self.blocks[id as usize / BLOCK_ROWS], id as usize % BLOCK_ROWS);
        match block.wide.iter().find(|it| usize::from(it.0) == place) {
            Some((_, row)) => row.clone(),
            None => Row::from_encoded(block.packed.slice(block.range(place))),
        }
    }

    /// The encoding of a narrow row. It is empty for a wide one, or if no row has the number.
    #[inline]
    pub fn narrow_row(&self, id: RowId) -> &[u8] {
        let block = &self.blocks[id as usize / BLOCK_ROWS];
        &block.packed[block.range(id as usize % BLOCK_ROWS)]
    }

    /// Takes a number that no row has.
    pub fn allot(&mut self) -> RowId {
        self.free.pop().unwrap_or_else(|| {
            if self.end as usize == self.blocks.len() * BLOCK_ROWS {
                self.push_block(&[]);
            }
            self.end += 1;
            self.end - 1
        })
    }

    pub fn set(&mut self, id: RowId, row: Option<&Row>) {
        let block = &mut self.blocks[id as usize / BLOCK_ROWS];
        let before = block.bytes();
        block.set(id as usize % BLOCK_ROWS, row.unwrap_or(&Row::default()));
        self.bytes = [0, 1].map(|kind| self.bytes[kind] + block.bytes()[kind] - before[kind]);
        self.free.extend(row.is_none().then_some(id));
    }

    pub fn wide_bytes(&self) -> usize {
        self.bytes[1]
    }

    pub fn heap_bytes(&self) -> usize {
        self.bytes[0]
            + self.blocks.capacity() * size_of::<Block>()
            + self.free.capacity() * size_of::<RowId>()
    }
}
