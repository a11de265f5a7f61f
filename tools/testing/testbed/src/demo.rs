//! The server of Kestrel Boards (`examples/boards`), for `make demo` and for its test.

use std::fs;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};

use crate::{EngineOptions, Postgres, Process, Scratch, eventually, http_get};

pub struct Demo {
    /// The engine's secret.
    pub secret: String,
    jwt_secret: String,
    app: PathBuf,
    database_url: String,
    scratch: Scratch,
}

impl Demo {
    /// Creates the tables of the app in this folder.
    pub async fn prepare(app: &Path, postgres: &Postgres) -> Result<Demo> {
        postgres.execute(&fs::read_to_string(app.join("schema.sql"))?).await?;
        Ok(Demo {
            secret: random_secret()?,
            jwt_secret: random_secret()?,
            app: app.to_owned(),
            database_url: postgres.url(),
            scratch: Scratch::new("demo")?,
        })
    }

    pub fn engine_options(&self) -> EngineOptions {
        EngineOptions::default()
            .flag("--secret", &self.secret)
            .flag("--jwt-secret", &self.jwt_secret)
            .flag("--shapes", self.app.join("shapes.toml").display())
    }

    /// One of the app's scripts, with the variables that they all read.
    pub fn script(&self, name: &str, port: u16) -> Command {
        let mut node = Command::new("node");
        node.current_dir(&self.app).args(["--import", "tsx", name]);
        node.env("PORT", port.to_string()).env("DATABASE_URL", &self.database_url);
        node
    }

    /// Returns once the app's server answers.
    pub async fn serve(&self, port: u16, engine_url: &str) -> Result<Process> {
        let mut node = self.script("server.ts", port);
        node.env("SYNC_URL", engine_url);
        let server = Process::spawn(node.env("JWT_SECRET", &self.jwt_secret), &self.scratch.join("log"))?;
        let answers = eventually("the app", Duration::from_secs(120), || http_get(port, "/"));
        answers.await.with_context(|| self.log())?;
        Ok(server)
    }

    /// What the app's server has printed.
    pub fn log(&self) -> String {
        fs::read_to_string(self.scratch.join("log")).unwrap_or_default()
    }
}

fn random_secret() -> Result<String> {
    let mut bytes = [0; 16];
    fs::File::open("/dev/urandom")?.read_exact(&mut bytes)?;
    Ok(format!("{:032x}", u128::from_le_bytes(bytes)))
}
