//! A shape as nodes keep it and send it to each other: a few bytes of [values](Shape::take_values), and a text that the
//! whole process shares.

use std::sync::{Arc, LazyLock, OnceLock, Weak};

use parking_lot::RwLock;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use sv_engine::Map;
use sv_query::{Digest, Shape, Values};

use crate::label::label;

#[derive(Clone)]
pub struct KeptShape(Arc<Kept>);

struct Kept {
    text: Arc<Text>,
    values: Values,
}

struct Text {
    shape: Shape,
    encoded: Box<[u8]>,
    /// That of `encoded`.
    digest: Digest,
    scope: OnceLock<Option<Arc<Text>>>,
    label: OnceLock<Arc<str>>,
}

/// A shape's text, without its values.
pub(crate) struct SharedText(Arc<Text>);

impl SharedText {
    pub fn label(&self) -> Arc<str> {
        self.0.label()
    }
}

#[derive(Default)]
struct Texts {
    in_use: Map<Digest, Weak<Text>>,
    /// How many there were after the last sweep.
    swept: usize,
}

static TEXTS: LazyLock<RwLock<Texts>> = LazyLock::new(RwLock::default);

fn digest(bytes: &[u8]) -> Digest {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("32 bytes")
}

impl Text {
    fn of(shape: Shape) -> Arc<Text> {
        let encoded = postcard::to_extend(&shape, Vec::with_capacity(1024)).expect("plain data encodes");
        let digest = digest(&encoded);
        let new = || Text {
            shape,
            encoded: encoded.as_slice().into(),
            digest,
            scope: OnceLock::new(),
            label: OnceLock::new(),
        };
        Text::find(&digest).unwrap_or_else(|| Arc::new(new()).listed_under(digest))
    }

    fn label(&self) -> Arc<str> {
        self.label.get_or_init(|| label(&self.shape).into()).clone()
    }

    fn find(key: &Digest) -> Option<Arc<Text>> {
        TEXTS.read().in_use.get(key)?.upgrade()
    }

    fn listed_under(self: Arc<Text>, key: Digest) -> Arc<Text> {
        let Texts { in_use, swept } = &mut *TEXTS.write();
        if in_use.len() > 2 * *swept {
            in_use.retain(|_, text| text.strong_count() > 0);
            *swept = in_use.len();
            in_use.shrink_to(2 * *swept);
        }
        in_use.insert(key, Arc::downgrade(&self));
        self
    }
}

impl KeptShape {
    pub fn new(mut shape: Shape) -> KeptShape {
        let values = shape.take_values();
        KeptShape(Arc::new(Kept { text: Text::of(shape), values }))
    }

    pub fn shape(&self) -> Shape {
        self.text().with_values(&self.0.values)
    }

    /// The shape without its values.
    pub fn text(&self) -> &Shape {
        &self.0.text.shape
    }

    pub(crate) fn shared_text(&self) -> SharedText {
        SharedText(self.0.text.clone())
    }

    /// How an operator is shown it. Not even a constant that is written in its filter shows.
    pub fn label(&self) -> Arc<str> {
        self.0.text.label()
    }

    pub(crate) fn text_digest(&self) -> Digest {
        self.0.text.digest
    }

    /// Subscriptions are found by their exact words, so that a returning client costs no parsing.
    pub fn name(&self) -> Digest {
        let mut words = SmallVec::<[u8; 64]>::from_slice(&self.0.text.digest);
        words.extend_from_slice(&self.0.values);
        digest(&words)
    }

    /// [`Shape::scope`].
    pub fn scope(&self) -> Option<KeptShape> {
        let Kept { text, values } = &*self.0;
        let values = Values::from_slice(text.shape.values_of_scope(values));
        let text = text.scope.get_or_init(|| text.shape.scope().map(Text::of)).clone()?;
        Some(KeptShape(Arc::new(Kept { text, values })))
    }

    /// What it takes beyond what it shares with other shapes.
    pub(crate) fn bytes(&self) -> usize {
        let Kept { text, values } = &*self.0;
        let own_text =
            if Arc::strong_count(text) == 1 { size_of::<Text>() + 2 * text.encoded.len() } else { 0 };
        size_of::<Kept>() + own_text + if values.spilled() { values.capacity() } else { 0 }
    }
}

impl PartialEq for KeptShape {
    fn eq(&self, other: &KeptShape) -> bool {
        (self.text_digest(), &self.0.values) == (other.text_digest(), &other.0.values)
    }
}

/// It is written as one piece, where a slice would be written a byte at a time.
struct Piece<'a>(&'a [u8]);

impl Serialize for Piece<'_> {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        output.serialize_bytes(self.0)
    }
}

impl Serialize for KeptShape {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        let Kept { text, values } = &*self.0;
        (Piece(&text.digest), Piece(&text.encoded), Piece(values)).serialize(output)
    }
}

/// Only an edge sends one, so its name becomes [relayed](sv_model::ShapeName::is_relayed). A text that has come before is
/// not read again.
impl<'de> Deserialize<'de> for KeptShape {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<KeptShape, D::Error> {
        let (digest, encoded, values) = <(&[u8], &[u8], &[u8])>::deserialize(input)?;
        // The edge's own text may be in this process too.
        let key = Digest::try_from(digest).map_err(D::Error::custom)?.map(|byte| !byte);
        let text = match Text::find(&key) {
            Some(text) => text,
            None => {
                let mut shape: Shape = postcard::from_bytes(encoded).map_err(D::Error::custom)?;
                shape.name.iter_mut().for_each(|name| Arc::make_mut(name).is_relayed = true);
                Text::of(shape).listed_under(key)
            }
        };
        Ok(KeptShape(Arc::new(Kept { text, values: Values::from_slice(values) })))
    }
}

#[cfg(test)]
mod tests {
    use sv_query::{Narrowing, Window};

    use super::*;

    fn narrowed(user: &str, project: &str, limit: &str) -> Shape {
        let (filter, params) = (Some("project = $1".into()), [(1, project.into())].into());
        Shape {
            table: "tasks".into(),
            filter: Some("owner = $1".into()),
            params: [(1, user.into())].into(),
            narrowing: Some(Box::new(Narrowing { filter, params, ..Narrowing::default() })),
            window: Window::new(Some("due".into()), Some(limit)).unwrap(),
            ..Shape::default()
        }
    }

    fn written_out(user: u32) -> Shape {
        Shape { table: "tasks".into(), filter: Some(format!("owner = {user}")), ..Shape::default() }
    }

    #[test]
    fn shapes_share_a_text_and_come_back_whole_each_with_a_name_of_its_own() {
        let long = "7".repeat(10_000);
        let values = [["1", "23", "4"], ["12", "3", "4"], ["1", "2", "34"], ["", &long, "4"]];
        for shapes in [values.map(|[a, b, c]| narrowed(a, b, c)), [1, 2, 3, 4].map(written_out)] {
            let kept = shapes.clone().map(KeptShape::new);
            for (place, (shape, it)) in shapes.iter().zip(&kept).enumerate() {
                assert!(it.shape() == *shape && Arc::ptr_eq(&it.0.text, &kept[0].0.text));
                assert!(kept[..place].iter().all(|other| other.name() != it.name() && other != it));
                assert!(it.scope() == shape.scope().map(KeptShape::new));
            }
        }
    }

    #[test]
    fn a_shape_crosses_a_link_whether_or_not_the_other_end_has_its_text() {
        let shape = Shape { columns: Some("only_here".into()), ..narrowed("1", "2", "3") };
        let message = sv_model::format::encode(&KeptShape::new(shape.clone()));
        let [first, second] = [(); 2].map(|()| sv_model::format::decode::<KeptShape>(&message).unwrap());
        assert!(first.shape() == shape && second.shape() == shape);
        assert!(Arc::ptr_eq(&first.0.text, &second.0.text));
    }
}
