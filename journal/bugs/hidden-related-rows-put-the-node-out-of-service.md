# Hidden related rows put a node out of service (open)

## How it showed

A model's review of the related rows found it at `e2cbe868`. Its script is `related/hidden-related-rows-put-the-node-out-of-service`.

Thirty users opened 50 posts with their own votes, among 25,000 votes for each post. None was served. The node grew by 5 GiB, and refused other queries.

## Cause

Each follower loaded the shared groups until they passed the limit, and only then read them privately. The views of those loads were freed more slowly than they were made, and nothing counted them. A live follower that took over a lease to open was ended, and began again.

## What has been fixed

- The node remembers for up to ten minutes how large the groups of such a load had grown (`oversized.rs`). A follower whose missing groups add up to too much is private at once.
- A load frees as many bytes of dropped views as it adds. `sharedview_view_bytes` includes those that are left.
- A private follower's lease counts from the last page of its opening, unless over 6,250 changes wait for it.

A live follower and its first sync now pass the rows side by side, so on a full node the live one could be the one to fail. It therefore has a reserve of one query's size, and the request is refused.

## Cost

A group that has shrunk may be read privately for ten minutes more. Private rows may take five eighths of `--view-bytes`, where they took a half. Each user still passes all the hidden rows.

## What is left

The script still fails. With a debug build on busy cores the node grew by 1.4 GiB, but nobody had the feed after 110 s, and a third of the other queries were refused.
Thirty users pass 1.25 million rows twice each, and in turns, so all finish late. By reading, the node also counts their openings as lateness. Giving the store the relation's filter has not been tried.

## Tests

`groups_that_are_too_large_to_share_are_not_loaded_again_for_each_user` and `a_live_query_may_take_longer_than_a_lease_to_pass_its_hidden_rows` in the engine's `hidden_rows.rs`, and `crates/engine/tests/memory.rs`.

## Second reading

A second model read the change, and found no new fault in it.
