//! Keeps the small groups that clients open again and again in memory, and answers reads of them as the store would.
//!
//! The dozen queries of a screen, and those of the user's colleagues, all read the same few groups. For each such group
//! the [`register`] has every change from some position on, and perhaps an [`image`] of its rows at one position. Rows at
//! any other are the image with the changes in between done or undone, so a client that wakes needs no store either.
//!
//! The log only appends to lists. All other work is done by the task that reads, outside the lock and the engine.

mod image;
mod pages;
mod register;

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use sv_model::{Page, Want};
use sv_ports::{LogEvent, Read, Store, StoreError};
use tokio::time::timeout;

use self::image::Image;
use self::register::{Fill, Found, Held, Register};
use crate::config::Config;

/// Another reader's fill may also have groups that are slow to come, so it is waited for only this long.
const FILL_PATIENCE: Duration = Duration::from_millis(250);

pub(crate) struct HotGroups {
    store: Arc<dyn Store>,
    register: Mutex<Register>,
    /// The reads that were answered here, and the others.
    reads: [metrics::Counter; 2],
}

impl HotGroups {
    pub fn new(store: Arc<dyn Store>, config: &Config) -> Arc<HotGroups> {
        let reads =
            ["memory", "store"].map(|from| metrics::counter!("sharedview_group_reads_total", "from" => from));
        Arc::new(HotGroups { store, register: Mutex::new(Register::new(config)), reads })
    }

    /// Passes on the log, and hears each event before the engine can ask about it.
    pub fn hearing(self: Arc<Self>, log: BoxStream<'static, LogEvent>) -> BoxStream<'static, LogEvent> {
        log.inspect(move |event| self.register.lock().hear(event)).boxed()
    }

    /// It is `None` if the store must be asked.
    async fn answer(&self, read: &Read, filled_bytes: &mut u64) -> Result<Option<Page>, StoreError> {
        let mut may_fill = true;
        // It may wait for others, then fill what is left, and then answer.
        for _ in 0..3 {
            let found = self.register.lock().find(read, may_fill);
            match found {
                Found::All(groups) => return Ok(self.page(read, groups)),
                Found::Filling(fills) => {
                    let ended = futures::future::join_all(fills.iter().map(|fill| fill.acquire()));
                    may_fill &= timeout(FILL_PATIENCE, ended).await.is_ok();
                }
                Found::Lacking(fill) => (*filled_bytes, may_fill) = (self.fill(read, fill).await?, false),
                Found::Nothing => break,
            }
        }
        Ok(None)
    }

    fn page(&self, read: &Read, mut groups: Vec<Held>) -> Option<Page> {
        let (Want::Rows { at } | Want::Ordered { at, .. }) = read.want else {
            return Some(pages::changes(read, &groups));
        };
        for (group, held) in read.groups.iter().zip(&mut groups) {
            if let Some(image) = held.renew_image(at) {
                self.register.lock().keep_image((group, held.serial), image);
            }
        }
        match &read.want {
            Want::Ordered { range, .. } => pages::ordered(read, (at, range), &groups),
            _ => Some(pages::rows(read, at, &groups)),
        }
    }

    /// Returns what the source had to read for it.
    async fn fill(&self, read: &Read, fill: Fill) -> Result<u64, StoreError> {
        let ask = async |groups: Vec<_>, want| match groups.is_empty() {
            true => Ok(Page::default()),
            false => {
                let all = read.of_groups(groups, fill.limit_bytes);
                self.store.read(Read { want, filter: None, columns: None, ..all }).await
            }
        };
        let [rowless, short] =
            [&fill.rowless, &fill.short].map(|all| all.iter().map(|it| it.0.clone()).collect());
        let (at, through) = (fill.from, fill.through);
        let (rows, changes) =
            futures::join!(ask(rowless, Want::Rows { at }), ask(short, Want::Changes { after: at, through }));
        let rows = rows?;
        let (mut items, mut images) = (&rows.items[..], Vec::new());
        for (index, (group, _)) in (0..).zip(&fill.rowless) {
            let own =
                items.split_off(..items.partition_point(|item| item.group == index)).unwrap_or_default();
            let own = own.iter().filter_map(|item| item.new.clone());
            let is_whole = rows.more.as_ref().is_none_or(|last| *group < last.group);
            images.push(is_whole.then(|| Image::new(at, own, &fill.meter)));
        }
        self.register.lock().finish(&fill, images, changes.ok().filter(|page| page.more.is_none()));
        Ok(rows.filled_bytes)
    }
}

#[async_trait::async_trait]
impl Store for HotGroups {
    async fn read(&self, read: Read) -> Result<Page, StoreError> {
        let mut filled_bytes = 0;
        let answer = self.answer(&read, &mut filled_bytes).await?;
        self.reads[usize::from(answer.is_none())].increment(1);
        let mut page = match answer {
            Some(page) => page,
            None => self.store.read(read).await?,
        };
        page.filled_bytes = page.filled_bytes.saturating_add(filled_bytes);
        Ok(page)
    }

    async fn is_out_of_reach(&self) -> bool {
        self.store.is_out_of_reach().await
    }
}
