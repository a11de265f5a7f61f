//! The named shapes, the certificate and the tokens of a run.

use std::path::Path;

use anyhow::Result;
use jsonwebtoken::{EncodingKey, Header};
use serde_json::json;

use super::query::{shapes_file, subject};
use crate::client::tls::SERVER_NAME;
use crate::model::profile::SECOND;
use crate::model::subscribers::Subscription;

const TOKEN_SECONDS: i64 = 24 * 3_600;
const FILES: [(&str, &str); 3] =
    [("--shapes", "shapes.toml"), ("--tls-certificate", "certificate.pem"), ("--tls-key", "key.pem")];

/// What the nodes that have clients are started with, and the certificate that those clients trust.
pub struct Credentials {
    pub arguments: Vec<String>,
    pub certificate: String,
}

impl Credentials {
    /// Writes the files to a folder, unless it has them from an earlier run. The nodes' secret also signs the tokens.
    pub fn in_folder(folder: &Path, secret: &str) -> Result<Credentials> {
        let [shapes, certificate, key] = FILES.map(|(_, name)| folder.join(name));
        std::fs::create_dir_all(folder)?;
        std::fs::write(shapes, shapes_file())?;
        if !certificate.exists() {
            let made = rcgen::generate_simple_self_signed([SERVER_NAME.into()])?;
            std::fs::write(key, made.signing_key.serialize_pem())?;
            std::fs::write(&certificate, made.cert.pem())?;
        }
        let files = FILES.map(|(flag, name)| [flag.into(), folder.join(name).display().to_string()]);
        let arguments = files.into_iter().flatten().chain(["--jwt-secret".into(), secret.into()]).collect();
        Ok(Credentials { arguments, certificate: std::fs::read_to_string(certificate)? })
    }
}

/// Each of a user's devices has signed in by itself, and so has a token of its own.
pub fn token(secret: &str, home: Subscription, device: u32) -> String {
    let claims = json!({ "sub": subject(home), "exp": crate::now() / SECOND + TOKEN_SECONDS, "sid": device });
    EncodingKey::from_secret(secret.as_bytes())
        .and_then(|key| jsonwebtoken::encode(&Header::default(), &claims, &key))
        .expect("the nodes have accepted the same key")
}
