//! Store nodes on one database, which reach each other by plain calls.

use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use sv_model::{Batch, CommitTime, CommitTimes, Epoch, Group, Position, SourceHistory};
use sv_ports::*;
use sv_store::{Config, Disk, StoreNode};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::database::Database;

pub struct Cluster {
    pub database: Database,
    pub config: Config,
    /// Sees each request between nodes, and may change its reply.
    pub tap: Mutex<Option<Tap>>,
    pub peer_delay: Mutex<Duration>,
    pub peers_are_far: Mutex<bool>,
    members: Mutex<Vec<Member>>,
}

type Tap = Box<dyn FnMut(Bytes, Bytes) -> Bytes + Send>;

struct Member {
    disk: Arc<dyn Disk>,
    shards: ShardSet,
    node: Option<Arc<StoreNode>>,
    /// Wakes those who are calling the node when it is killed.
    killed: Arc<Notify>,
    /// The node hears nothing of the log while this is resident.
    ears: Arc<tokio::sync::Mutex<()>>,
}

struct Heard(Database, Arc<tokio::sync::Mutex<()>>);

#[async_trait]
impl Log for Heard {
    fn follow(&self, from: Option<ResumePoint>) -> BoxStream<'static, LogEvent> {
        let ears = self.1.clone();
        self.0.follow(from).then(move |event| ears.clone().lock_owned().map(|_| event)).boxed()
    }

    fn before(&self, place: ResumePoint) -> BoxStream<'static, Result<Batch, LogError>> {
        self.0.before(place)
    }

    async fn current_epoch(&self) -> Result<Option<Epoch>, LogError> {
        self.0.current_epoch().await
    }
}

struct Link(Weak<Cluster>, usize);

#[async_trait]
impl Peers for Link {
    fn holders(&self, shard: Shard) -> Option<Vec<NodeId>> {
        let cluster = self.0.upgrade()?;
        let members = cluster.members.lock();
        let keeps = |member: &Member| member.node.as_ref().is_some_and(|it| it.status().kept.contains(shard));
        let holds = |index: &usize| {
            *index != self.1 && (members[*index].shards.contains(shard) || keeps(&members[*index]))
        };
        Some((0..members.len()).filter(holds).map(|index| NodeId(index as u64)).collect())
    }

    fn is_beyond_source(&self, _: NodeId) -> bool {
        self.0.upgrade().is_some_and(|cluster| *cluster.peers_are_far.lock())
    }

    async fn ask(&self, node: NodeId, _: Priority, request: Bytes) -> Result<Bytes, Outage> {
        sleep(Duration::from_millis(1)).await;
        let cluster = self.0.upgrade().ok_or(Outage::Peer("gone".into()))?;
        let delay = *cluster.peer_delay.lock();
        if !delay.is_zero() {
            sleep(delay).await;
        }
        let reply = cluster
            .call(node.0 as usize, async |node| node.answer(request.clone()).await)
            .await
            .ok_or(Outage::Peer("down".into()))?;
        let mut tap = cluster.tap.lock();
        Ok(tap.iter_mut().fold(reply, |reply, tap| tap(request.clone(), reply)))
    }
}

impl Cluster {
    pub fn new(database: Database, config: Config) -> Arc<Cluster> {
        Arc::new(Cluster {
            database,
            config,
            tap: Mutex::default(),
            peer_delay: Mutex::default(),
            peers_are_far: Mutex::default(),
            members: Mutex::default(),
        })
    }

    /// With nodes that each keep every shard.
    pub async fn on(disks: &[Arc<dyn Disk>], config: Config) -> Arc<Cluster> {
        let cluster = Cluster::new(Database::new(0), config);
        for disk in disks {
            cluster.add(disk.clone(), ShardSet::ALL).await;
        }
        for index in 0..disks.len() {
            cluster.settle(index).await;
        }
        cluster
    }

    pub async fn add(self: &Arc<Self>, disk: Arc<dyn Disk>, shards: ShardSet) -> usize {
        self.members.lock().push(Member {
            disk,
            shards,
            node: None,
            killed: Arc::default(),
            ears: Arc::default(),
        });
        let index = self.members.lock().len() - 1;
        self.start(index).await;
        index
    }

    pub async fn start(self: &Arc<Self>, index: usize) {
        let config = Config { shards: Some(self.shards(index)), ..self.config.clone() };
        let (disk, database) = (self.members.lock()[index].disk.clone(), Arc::new(self.database.clone()));
        let peers = Arc::new(Link(Arc::downgrade(self), index));
        let log = Arc::new(Heard(self.database.clone(), self.members.lock()[index].ears.clone()));
        let node = StoreNode::start(config, disk, log, database, peers).await.unwrap();
        self.members.lock()[index].node = Some(Arc::new(node));
    }

    /// Until the result is dropped.
    pub async fn cut_off_from_log(&self, index: usize) -> impl Sized {
        let ears = self.members.lock()[index].ears.clone();
        ears.lock_owned().await
    }

    pub async fn kill(&self, index: usize) {
        let node = self.members.lock()[index].node.take().unwrap();
        self.members.lock()[index].killed.notify_waiters();
        while Arc::strong_count(&node) > 1 {
            tokio::task::yield_now().await;
        }
        drop(node);
        sleep(Duration::from_millis(1)).await;
    }

    pub async fn stop(&self, index: usize) {
        self.call(index, async |node| node.shutdown().await).await;
        self.kill(index).await;
    }

    /// `None` if the node is down, or is killed meanwhile.
    pub async fn call<T, F: Future<Output = T>>(
        &self,
        index: usize,
        call: impl FnOnce(Arc<StoreNode>) -> F,
    ) -> Option<T> {
        let (node, killed) = {
            let member = &self.members.lock()[index];
            (member.node.clone()?, member.killed.clone())
        };
        tokio::select! {
            biased;
            () = killed.notified() => None,
            result = call(node) => Some(result),
        }
    }

    pub fn shards(&self, index: usize) -> ShardSet {
        self.members.lock()[index].shards
    }

    pub fn assign(&self, index: usize, shards: ShardSet) {
        let member = &mut self.members.lock()[index];
        member.shards = shards;
        member.node.iter().for_each(|node| node.keep(shards));
    }

    pub fn status(&self, index: usize) -> CopyStatus {
        self.members.lock()[index].node.as_ref().map(|node| node.status()).unwrap_or_default()
    }

    /// Waits until the node is current and has copied all of its shards.
    pub async fn settle(&self, index: usize) {
        let head = self.database.head_now();
        for _ in 0..6000 {
            sleep(Duration::from_millis(10)).await;
            let status = self.status(index);
            if status.complete == self.shards(index) && status.frontier.is_some_and(|(_, at)| at >= head) {
                return;
            }
        }
        panic!("node {index} did not settle: {:?}", self.status(index));
    }

    pub fn request(&self, groups: &[Group], want: Want, limit_bytes: usize) -> Read {
        let epoch = self.database.state.lock().epoch;
        Read {
            history: SourceHistory { incarnation: Default::default(), epoch },
            groups: groups.to_vec(),
            want,
            heard: sv_model::Position(u64::MAX),
            after: None,
            limit_bytes,
            priority: Priority::FirstSync,
            tab: None,
            filter: None,
            columns: None,
        }
    }

    /// Reads from one node, and compares the answer with the reference's.
    pub async fn check(&self, index: usize, groups: &[Group], want: Want) -> Result<usize, StoreError> {
        let items = self.read(&[index], self.request(groups, want.clone(), 4096)).await?;
        assert!(items == self.database.state.lock().answer(groups, &want), "a wrong answer to {want:?}");
        Ok(items.len())
    }

    pub async fn check_rows(&self, index: usize, groups: &[Group]) -> Result<usize, StoreError> {
        self.check(index, groups, Want::Rows { at: self.database.head_now() }).await
    }

    pub async fn check_changes(
        &self,
        index: usize,
        groups: &[Group],
        after: Position,
    ) -> Result<usize, StoreError> {
        self.check(index, groups, Want::Changes { after, through: self.database.head_now() }).await
    }

    pub fn commits_read(&self, at: Position) -> CommitsRead {
        let history = SourceHistory { epoch: self.database.state.lock().epoch, ..Default::default() };
        let through = CommitTimes::block_end(at).min(self.database.head_now());
        CommitsRead { history, at, through, is_optional: false }
    }

    pub async fn commit_times(&self, index: usize, read: CommitsRead) -> Result<CommitTimes, StoreError> {
        let commits = self.call(index, async |node| node.commit_times(read).await).await;
        commits.unwrap_or(Err(Outage::Peer("down".into()).into()))
    }

    /// Asks one node for the times of the commits around a position, and compares them with the reference's.
    pub async fn check_commit_times(&self, index: usize, at: Position) -> Result<(), StoreError> {
        let read @ CommitsRead { through, .. } = self.commits_read(at);
        let CommitTimes(commits) = self.commit_times(index, read).await?;
        let (state, span) = (self.database.state.lock(), commits[0].position..=through);
        let all = state.commits.iter().map(|commit| CommitTime::of(&commit.transaction));
        assert_eq!(commits, Vec::from_iter(all.filter(|commit| span.contains(&commit.position))));
        assert!(span.contains(&at), "{span:?} lacks {at}");
        Ok(())
    }

    pub fn source_reads(&self) -> usize {
        self.database.state.lock().fills.len()
    }

    /// Every page of the answer, each from the next of the nodes.
    pub async fn read(&self, nodes: &[usize], mut read: Read) -> Result<Vec<Item>, StoreError> {
        let mut items = Vec::new();
        for index in nodes.iter().cycle() {
            let page = self.call(*index, async |node| node.read(read.clone()).await).await;
            let page = page.unwrap_or(Err(StoreError::Unavailable(Outage::Peer("down".into()))))?;
            let size =
                |item: &Item| item.old.iter().chain(&item.new).map(|row| row.encoded().len()).sum::<usize>();
            // An ordered page has every copy of its last row.
            let is_ordered = matches!(read.want, Want::Ordered { .. });
            let is_copy_of_last =
                |item: &&Item| is_ordered && item.new == page.items[page.items.len() - 1].new;
            let earlier = page.items.iter().rev().skip(1).skip_while(is_copy_of_last);
            assert!(earlier.map(size).sum::<usize>() <= read.limit_bytes);
            items.extend_from_slice(&page.items);
            let Some(cursor) = &page.more else { break };
            assert!(read.groups.contains(&cursor.group));
            if !sv_fixtures::ordered::turn_page(&mut read.want, &page) {
                assert!(page.more > read.after);
                read.after = page.more;
            }
            sleep(Duration::from_millis(1)).await;
        }
        Ok(items)
    }
}

/// For tests of what the disk does, whose groups would otherwise fit in memory.
pub fn only_on_disk() -> Config {
    Config { cached_row_bytes: 0, ..Config::default() }
}
