//! The constants that were lifted out of a query.

use std::ops::Range;

use sv_model::{Cell, Key};

/// One subscription's constants. There is one of these for each subscription, so it is kept small.
#[derive(Clone, Debug, PartialEq)]
pub struct Params(Contents);

/// Each constant is a sorted list of distinct keys, in which a NULL comes first. A scalar is a list of one.
type Constants = Box<[Box<[Key]>]>;

#[derive(Clone, Debug, PartialEq)]
enum Contents {
    Own(Constants),
    /// With the constants of each relation that the query includes.
    WithRelations(Box<(Constants, Vec<Params>)>),
}

impl Params {
    /// A subscription takes about this many times [`Params::bytes`], since its keys are also in routing's indexes.
    pub const COPIES: usize = 6;

    pub fn new(constants: Vec<Vec<Key>>) -> Params {
        let sorted = |mut keys: Vec<Key>| {
            keys.sort_unstable();
            keys.dedup();
            keys.into_boxed_slice()
        };
        Params(Contents::Own(constants.into_iter().map(sorted).collect()))
    }

    pub fn with_relations(self, relations: Vec<Params>) -> Params {
        match self.0 {
            _ if relations.is_empty() => self,
            Contents::Own(own) => Params(Contents::WithRelations((own, relations).into())),
            Contents::WithRelations(both) => Params(Contents::WithRelations((both.0, relations).into())),
        }
    }

    pub fn of_relation(&self, index: usize) -> &Params {
        &self.relations()[index]
    }

    pub fn relations(&self) -> &[Params] {
        if let Contents::WithRelations(both) = &self.0 { &both.1 } else { &[] }
    }

    /// Returns the keys of a constant in ascending order, without any NULL.
    pub fn keys(&self, constant: usize) -> &[Key] {
        match &*self.all()[constant] {
            [first, rest @ ..] if first.has_null() => rest,
            all => all,
        }
    }

    /// Estimates the memory that the constants take.
    pub fn bytes(&self) -> usize {
        let spilled = |key: &Key| Some(key.encoded().len()).filter(|length| *length > 16).unwrap_or(0);
        let keys = self.all().iter().flatten().map(|key| size_of::<Key>() + spilled(key));
        size_of::<Params>()
            + size_of_val(self.all())
            + keys.chain(self.relations().iter().map(Params::bytes)).sum::<usize>()
    }

    /// A copy in which all the other constants are empty.
    pub fn only(&self, wanted: &[usize]) -> Params {
        let copy = |number| if wanted.contains(&number) { self.list(number).into() } else { Box::default() };
        Params(Contents::Own((0..self.all().len()).map(copy).collect()))
    }

    pub fn list(&self, constant: usize) -> &[Key] {
        &self.all()[constant]
    }

    #[inline]
    pub fn all(&self) -> &[Box<[Key]>] {
        match &self.0 {
            Contents::Own(constants) => constants,
            Contents::WithRelations(both) => &both.0,
        }
    }

    pub fn lists_in(&self, constants: Range<usize>) -> &[Box<[Key]>] {
        &self.all()[constants]
    }

    pub fn last(&self) -> Cell<'_> {
        self.cell(self.all().len() - 1)
    }

    pub fn cell(&self, constant: usize) -> Cell<'_> {
        self.all()[constant][0].cells().next().flatten()
    }

    /// Evaluates `cell IN (constant)`. `None` is SQL's unknown.
    pub fn is_in_list(&self, constant: usize, cell: Cell<'_>) -> Option<bool> {
        let (text, keys) = (cell?, &self.all()[constant]);
        let found = match &**keys {
            [only] => only.cells().next() == Some(cell),
            _ => keys.binary_search(&Key::new([Some(text)])).is_ok(),
        };
        (found || !keys.first().is_some_and(Key::has_null)).then_some(found)
    }
}
