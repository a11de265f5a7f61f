//! How big a run is.

use serde::{Deserialize, Serialize};

use super::overload::Overload;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Size {
    Smoke,
    Machine,
    Fleet,
}

/// Which parts of the rough mix are added to the load. With none, it is the standard mix.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mix {
    /// A tenth of the commits change what subqueries return, and the large team often gains or loses 2,000 projects.
    pub dependencies: bool,
    /// Every 10 s one transaction edits 5,000 tasks.
    pub batches: bool,
    /// A fifth more subscriptions filter by two columns, a range, an array, jsonb or an admin test.
    pub filters: bool,
    /// A tenth more subscriptions are the first 50 of a user's tasks, in an order.
    pub windows: bool,
    /// A column is added to `tasks`, and one transaction backfills it in a million tasks.
    pub maintenance: bool,
    /// A tenth of the clients that see their teams' tasks hold three more shapes, all on one channel.
    pub channels: bool,
    /// Every client is a person with a dozen queries on a channel. See [`crate::people`].
    pub screens: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    pub size: Size,
    pub mix: Mix,
    pub subscriptions: u32,
    pub clients: u32,
    pub rows: u64,
    pub commits_per_second: u32,
    /// The share of writes that at least one client receives.
    pub concerned: f64,
    /// The size of the big views, where 1 is 50,000 values.
    pub views: f64,
    pub seconds: u32,
    /// How many seconds of history the engine keeps, in a run that is long enough to reach that. Only such a run
    /// has the `level` gate.
    pub retention: Option<u32>,
    pub overload: Option<Overload>,
    /// Whether [phases](super::phases) come before the measured run.
    pub has_phases: bool,
    pub engine_cores: Option<f64>,
    pub engine_gib: Option<f64>,
}

/// How many clients a write that concerns anybody reaches, on average.
pub const MEAN_REACH: f64 = 40.0;
pub const SECOND: i64 = 1_000_000;

impl Profile {
    pub fn of(size: Size) -> Profile {
        let fleet = Profile {
            size,
            mix: Mix::default(),
            subscriptions: 400_000,
            clients: 1_500_000,
            rows: 300_000_000,
            commits_per_second: 25_000,
            concerned: 1.0,
            views: 1.0,
            seconds: 180,
            retention: None,
            overload: None,
            has_phases: false,
            engine_cores: Some(128.0),
            engine_gib: Some(120.0),
        };
        match size {
            Size::Fleet => fleet,
            Size::Machine => Profile {
                subscriptions: 40_000,
                clients: 150_000,
                rows: 30_000_000,
                concerned: 0.1,
                engine_cores: Some(13.0),
                engine_gib: Some(12.0),
                ..fleet
            },
            Size::Smoke => Profile {
                subscriptions: 400,
                clients: 1_500,
                rows: 300_000,
                commits_per_second: 500,
                concerned: 0.05,
                views: 0.01,
                seconds: 24,
                engine_cores: None,
                engine_gib: None,
                ..fleet
            },
        }
    }

    /// The `screens` mix has budgets of its own.
    pub fn with(self, mix: Mix) -> Profile {
        let (engine_cores, engine_gib) = match (mix.screens, self.size) {
            (true, Size::Fleet) => (Some(96.0), Some(192.0)),
            (true, Size::Machine) => (Some(13.0), Some(24.0)),
            _ => (self.engine_cores, self.engine_gib),
        };
        Profile { mix, engine_cores, engine_gib, ..self }
    }

    /// The users who see their teams' tasks. With those of the other subscriptions, `screens` has 1.2 million.
    pub fn viewers(&self) -> u32 {
        self.subscribed(if self.mix.screens { 913_000 } else { 195_000 })
    }

    /// Scales a number of subscriptions from the `fleet` profile down to this one.
    pub fn subscribed(&self, in_fleet: u32) -> u32 {
        (u64::from(in_fleet) * u64::from(self.subscriptions)).div_ceil(400_000) as u32
    }

    /// Scales the size of a big view from the `fleet` profile down to this one.
    pub fn viewed(&self, in_fleet: u32) -> u32 {
        (f64::from(in_fleet) * self.views).ceil() as u32
    }

    /// How many commits are due in a second of the measured run.
    pub fn commits_in(&self, second: u32) -> u32 {
        match self.overload_in(second) {
            Some(Overload::Commits | Overload::Surge) => self.commits_per_second * Overload::TIMES,
            Some(Overload::Outage) => 0,
            _ => self.commits_per_second,
        }
    }

    /// The overload that is on in a second of the measured run.
    pub fn overload_in(&self, second: u32) -> Option<Overload> {
        self.overload.filter(|overload| overload.seconds().contains(&second))
    }

    /// How many times as often as usual people open queries and reconnect, at most.
    pub fn highest_pace(&self) -> u32 {
        if self.overload == Some(Overload::Surge) { Overload::TIMES } else { 1 }
    }

    /// A commit that reaches more clients than this is a broadcast. It is the same share of the clients at any size.
    pub fn broadcast_reach(&self) -> u64 {
        10_000 * u64::from(self.clients) / 1_500_000
    }

    pub fn raised_engine_cores(&self) -> Option<f64> {
        let raised = if self.mix == Mix::default() { 3.5 } else { 5.0 };
        if self.size == Size::Machine && !self.mix.screens { Some(raised) } else { self.engine_cores }
    }

    pub fn deliveries_per_second(&self) -> f64 {
        f64::from(self.commits_per_second) * self.concerned * MEAN_REACH
    }

    /// For how many seconds a client may stay away. The margin is for an offset that was already a heartbeat old
    /// when the client left, and for the seconds after the measured run.
    pub fn longest_absence(&self) -> u32 {
        self.retention.map_or(u32::MAX, |retention| retention.saturating_sub(60))
    }

    /// How many clients leave each second, and how many arrive.
    pub fn churn_per_second(&self) -> f64 {
        f64::from(self.clients) * if self.mix.screens { 5_000.0 } else { 800.0 } / 1_500_000.0
    }
}
