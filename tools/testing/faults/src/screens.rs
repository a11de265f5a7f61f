//! The clients that use windows, aggregates, channels and wide columns.

use std::time::Duration;

use sv_checker::{Carrier, Channel, Clients, Habit, Nodes, Query};

use crate::everyday::application;
use crate::workload::Workload;
use crate::{articles, cards, documents};

/// With a delay, recovery does not wait for a client.
const UNWATCHED: Duration = Duration::from_millis(1);

/// A window on the busiest table. With the order by project, a storm replaces all of its rows.
pub fn task_window(number: u32) -> Query {
    let orders = ["project_id, title", "priority DESC", "title DESC", "priority NULLS FIRST, id DESC"];
    let shape = match number % 3 {
        0 => Workload::intricate_query(number),
        _ => Workload::query(number * 2),
    };
    let order = if shape.table == "tasks" { orders[number as usize % 4] } else { "user_id DESC" };
    Query { columns: None, ..shape }.first([10, 3, 25][number as usize / 4 % 3], order)
}

/// Adds about `12 * count` clients, of which some arrive over `span`.
pub fn subscribe(clients: &mut Clients, nodes: &Nodes, count: u32, span: Duration) {
    let windows = (0..count.max(9)).map(cards::window).chain((0..count / 2).map(task_window));
    for (number, query) in
        (0..).zip(windows.chain((0..4).map(articles::narrow)).chain((0..7).map(cards::aggregate)))
    {
        Workload::add_with_every_habit(clients, nodes, &query, number);
    }

    for number in 0..(count / 3).max(7) {
        let query = Query { full_replica: true, ..cards::shape(number) };
        for shift in [0, 1] {
            clients.add_later(
                Workload::client(nodes, &query, number + shift),
                UNWATCHED + span * (number % 3) / 3,
            );
            clients
                .add_later(Workload::client(nodes, &Workload::query(number * 19), number + shift), UNWATCHED);
        }
    }

    for (part, way) in (0..articles::PARTS).flat_map(|part| [0, 1, 2].map(|way| (part, way))) {
        let query = articles::using(part, way);
        // The first to use a column has it to itself for a while.
        let delay = UNWATCHED + span * (part * 2 + way.min(1)) / (articles::PARTS * 2);
        let client = Workload::client(nodes, &query, part + way);
        let client = if way == 2 { client.with_habit(Habit::Resuming) } else { client };
        clients.add_later(client, delay);
    }

    (0..count.max(8)).for_each(|number| clients.add_channel(channel(nodes, number, span)));
}

/// Its shapes change in the same transactions as each other. Every other channel has a shape that everyday operations
/// make refetch, and each has one that joins late.
fn channel(nodes: &Nodes, number: u32, span: Duration) -> Channel {
    let carriers = [Carrier::WebSocket, Carrier::Post { gzip: number % 4 < 2 }, Carrier::WebSocket];
    let mut channel = Channel::new(nodes, carriers[number as usize % 3]);
    if number % 5 >= 3 {
        channel = channel.restless();
    }
    let migrated = application::queries();
    let mut queries = vec![
        Workload::query(number * 2),
        Query::new("team_members", "user_id = $1").param(number * 2),
        Query::new("card_access", "reader = $1").param(number / 7 % 12),
        cards::window(number),
        cards::aggregate(number),
        if number.is_multiple_of(3) { articles::narrow(number) } else { documents::query(number) },
    ];
    queries.extend(number.is_multiple_of(2).then(|| migrated[number as usize / 2 % migrated.len()].clone()));
    for query in &queries {
        channel.add(Workload::client(nodes, query, number), Duration::ZERO);
    }
    channel.add(Workload::client(nodes, &task_window(number / 2), number), span * (number % 10 + 1) / 11);
    channel
}
