//! What a node remembers about the named shapes in its data directory. A damaged file counts as none.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use sv_model::{FileId, ShapesVersion};

use super::instructions::Given;

pub const RECORD: &str = "shapes-in-force.json";
pub const GIVEN: &str = "shapes-given.json";
const CHECKSUM: &str = "checksum";

/// A node that has no shapes keeps a `null` in place of this.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// The node's own file, when that was last known to be no news.
    pub own: FileId,
    pub in_force: Arc<ShapesVersion>,
}

/// The last file that the node was given and its date, until the file on its disk is in force.
#[derive(Serialize, Deserialize)]
pub struct LastGiven {
    pub file: Option<FileId>,
    pub given: Given,
}

fn checksum(value: &Value) -> Value {
    json!(FileId::of(&value.to_string()))
}

pub fn save(path: &Path, value: &impl Serialize) -> std::io::Result<()> {
    let (new, mut value) = (path.with_extension("new"), serde_json::to_value(value)?);
    if value.is_object() {
        value[CHECKSUM] = checksum(&value);
    }
    fs::write(&new, value.to_string())?;
    fs::File::open(&new)?.sync_all()?;
    fs::rename(new, path)
}

/// Earlier builds wrote no checksum.
pub fn recall<T: DeserializeOwned>(path: &Path) -> Option<T> {
    let mut value: Value = serde_json::from_slice(&fs::read(path).ok()?).ok()?;
    let saved = value.as_object_mut().and_then(|it| it.remove(CHECKSUM));
    if saved.is_some_and(|it| it != checksum(&value)) {
        tracing::warn!(file = %path.display(), "a damaged record of the shapes is ignored");
        return None;
    }
    serde_json::from_value(value).ok()
}

/// Records that the node has no shapes, so that it will know any to be new.
pub fn note_absence(data_dir: &Path) {
    _ = save(&data_dir.join(RECORD), &None::<Record>);
}
