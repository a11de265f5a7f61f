//! Goes between users' names and the numbers by which workers know them. Only the side with the sockets can.

use std::sync::Arc;

use sv_query::Shape;

use super::cipher::Cipher;
use super::holder::Holder;
use super::quota::Quotas;

#[derive(Clone)]
pub struct Users {
    pub(super) cipher: Cipher,
    pub(super) quotas: Arc<Quotas>,
}

impl Users {
    pub(crate) fn number_of(&self, name: &str) -> u32 {
        Holder::behind_proxy(&self.cipher, &Shape::default(), Some(name)).number()
    }

    /// Those of them who have shown this node a token or a ticket, and are here or have lately been.
    pub(crate) fn names_of(&self, numbers: &[u32]) -> Vec<(u32, String)> {
        self.quotas.names_of(&numbers.iter().copied().collect())
    }
}
