//! A value that cannot grow without its charge growing too.

use std::ops::Deref;

use crate::account::{Account, Charge, Class, Full};

pub trait Weigh {
    /// The memory that dropping it would free, apart from its own size. It is asked after every change, so it must be cheap.
    fn heap_bytes(&self) -> usize;
}

/// It gives no mutable reference but through [`Charged::change`].
#[derive(Debug)]
pub struct Charged<T> {
    value: T,
    charge: Charge,
}

impl<T: Weigh> Charged<T> {
    pub fn new(account: &Account, class: Class, value: T) -> Result<Charged<T>, Full> {
        let charge = account.reserve(class, size_of::<Self>() + value.heap_bytes())?;
        Ok(Charged { value, charge })
    }

    /// Changes the value and weighs it again. If the account has no room for what it has gained, the value must be dropped.
    /// It stays charged in full until then.
    pub fn change<R>(&mut self, change: impl FnOnce(&mut T) -> R) -> (R, Result<(), Full>) {
        let outcome = change(&mut self.value);
        let bytes = size_of::<Self>() + self.value.heap_bytes();
        (outcome, self.charge.resize(bytes).inspect_err(|_| self.charge.record(bytes)))
    }

    pub fn bytes(&self) -> usize {
        self.charge.bytes()
    }
}

impl<T> Deref for Charged<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}
