//! Divides a shape into its *text* and its *values*.
//!
//! An application has some hundreds of texts, and its users send them with millions of values. The values are those of
//! the parameters, and the limit of the query's own window. The text is all that decides a plan apart from them.

use std::num::NonZeroU32;

use smallvec::SmallVec;

use crate::Shape;

/// Each value, after its length. The shape's own parameters come first.
pub type Values = SmallVec<[u8; 32]>;

fn take<'a, T: serde::Deserialize<'a>>(values: &mut &'a [u8]) -> T {
    let value;
    (value, *values) = postcard::take_from_bytes(values).expect("they are the values of this text");
    value
}

impl Shape {
    /// Leaves only its text.
    pub fn take_values(&mut self) -> Values {
        let mut values = Values::new();
        self.each_value(&mut |value| {
            values = postcard::to_extend(&std::mem::take(value), std::mem::take(&mut values))
                .expect("a text encodes");
        });
        match self.window.as_mut().map(|window| std::mem::replace(&mut window.limit, NonZeroU32::MAX)) {
            Some(limit) => postcard::to_extend(&limit, values).expect("a number encodes"),
            None => values,
        }
    }

    /// The shape from which [`Shape::take_values`] took these, and left this text.
    pub fn with_values(&self, mut values: &[u8]) -> Shape {
        let mut shape = self.clone();
        shape.each_value(&mut |value| *value = take(&mut values));
        shape.window.iter_mut().for_each(|window| window.limit = take(&mut values));
        shape
    }

    /// Those of this text's values that its [scope](Shape::scope) has.
    pub fn values_of_scope<'a>(&self, values: &'a [u8]) -> &'a [u8] {
        let mut rest = values;
        self.params.keys().for_each(|_| _ = take::<&[u8]>(&mut rest));
        &values[..values.len() - rest.len()]
    }

    /// Whether its filter has any constants written in it, as many proxies do. No other query could then use its plan.
    fn is_written_out(&self) -> bool {
        let has_parts = self.narrowing.is_some() || !self.relations.is_empty();
        self.params.is_empty() && self.name.is_none() && !self.is_scope && !has_parts
    }

    /// A filter that is written out counts as a value, so that such shapes share the rest of their text.
    fn each_value(&mut self, visit: &mut impl FnMut(&mut String)) {
        match self.is_written_out() {
            true => self.filter.iter_mut().for_each(visit),
            false => self.each_parameter(visit),
        }
    }

    fn each_parameter(&mut self, visit: &mut impl FnMut(&mut String)) {
        self.params.values_mut().for_each(&mut *visit);
        if let Some(narrowing) = &mut self.narrowing {
            narrowing.params.values_mut().for_each(&mut *visit);
            let joined = narrowing.joins.iter_mut().flat_map(|joins| joins.shapes.values_mut());
            joined.for_each(|joined| joined.shape.each_parameter(visit));
        }
        self.relations.iter_mut().for_each(|related| related.shape.each_parameter(visit));
    }
}
