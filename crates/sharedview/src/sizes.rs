//! The bounds on memory, as they follow from `--memory` or from the size of the machine.

use anyhow::Result;

use crate::arguments::LimitArguments;

const MIB: usize = 1 << 20;
/// The program, its threads and their buffers may take this much beside `--memory`.
const FREE_BYTES: usize = 256 * MIB;
/// Nothing could be served with a smaller account, so a smaller `--memory` is made up from the free bytes.
const LEAST_ACCOUNT_BYTES: usize = 64 * MIB;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sizes {
    /// `--memory`, or its default.
    pub memory: usize,
    /// The limit of the process's account.
    pub account: usize,
    /// What the process may take beside that.
    pub free: usize,
}

impl Sizes {
    pub fn of(limits: &LimitArguments) -> Result<Sizes> {
        Ok(match limits.memory {
            Some(memory) => Sizes::new(memory, FREE_BYTES),
            None => Sizes::on_machine_with(crate::process::available_memory()?),
        })
    }

    fn new(memory: usize, free: usize) -> Sizes {
        let account = memory.max(LEAST_ACCOUNT_BYTES);
        Sizes { memory, account, free: (memory + free).saturating_sub(account) }
    }

    /// A quarter of the machine is left for the kernel's sockets and files, and for bursts.
    fn on_machine_with(bytes: usize) -> Sizes {
        let process = bytes / 4 * 3;
        let free = FREE_BYTES.min(process / 3 * 2);
        Sizes::new(process - free, free)
    }

    /// One part in so many of the account, but no more than `most`, which is what a large machine needs.
    pub fn share(&self, parts: usize, most: usize) -> usize {
        (self.account / parts).min(most)
    }

    pub fn view_bytes(&self, limits: &LimitArguments) -> usize {
        limits.view_bytes.unwrap_or(self.share(2, 2048 * MIB))
    }

    /// The size of views of which a user's filters get a thirty-second by default. Ordinary users come near that share, so it
    /// falls more slowly than the views do: it is an eighth of a small account, or half of its room for all filters.
    pub fn filter_basis(&self, view_bytes: Option<usize>) -> usize {
        view_bytes.unwrap_or(4 * self.share(1, 512 * MIB))
    }

    /// Whether the process can afford memory that the allocator keeps in order to save time.
    pub fn is_large(&self) -> bool {
        self.account >= 2048 * MIB
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_default_leaves_a_quarter_of_any_machine() {
        for (machine, memory) in [(256, 64), (512, 128), (1024, 512), (32_768, 24_320)] {
            let sizes = Sizes::on_machine_with(machine * MIB);
            assert_eq!((sizes.memory, sizes.account + sizes.free), (memory * MIB, machine * MIB / 4 * 3));
        }
    }

    #[test]
    fn a_users_filters_keep_their_share_in_a_container_of_a_gibibyte() {
        assert_eq!(Sizes::on_machine_with(1024 * MIB).filter_basis(None), 2048 * MIB);
    }

    #[test]
    fn a_tiny_limit_gets_its_account_from_the_free_bytes() {
        assert_eq!(Sizes::new(MIB, FREE_BYTES), Sizes { memory: MIB, account: 64 * MIB, free: 193 * MIB });
    }
}
