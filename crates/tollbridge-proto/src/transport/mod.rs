//! The boundary to the code that carries datagrams. No other module looks inside a [`Locator`].

mod address_policy;
mod locator;
mod reachability;

pub(crate) use address_policy::AddressPolicy;
pub use locator::Locator;
pub(crate) use reachability::ReachabilityTester;

#[cfg(test)]
mod tests;
