//! Divides one resource of the node, memory or descriptors, among the accounts of its clients.
//!
//! An account may hold a fixed fraction of what is still free. One busy account therefore gets a large
//! share, and many share evenly. Those that filled their shares early keep them, so a part of the
//! resource is reserved for accounts that hold little.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::{Notify, oneshot};

/// A release wakes only its own account. The others check again at this interval.
const RECHECK_INTERVAL: Duration = Duration::from_millis(20);

pub struct Budget {
    /// Names the resource in errors.
    pub unit: &'static str,
    pub capacity: usize,
    /// An account may hold the free amount divided by this.
    pub share_divisor: usize,
    /// An account may hold this much while anything is free. Larger shares leave `reserved` free.
    pub min_share: usize,
    pub reserved: usize,
    /// The total of all charges.
    pub used: Gauge,
    pub refusals: Counter,
}

#[derive(Debug, thiserror::Error)]
#[error("this key would hold {requested} {unit} on the node, and its share is {share}")]
pub struct BudgetExceeded {
    unit: &'static str,
    requested: usize,
    share: usize,
}

impl From<BudgetExceeded> for tonic::Status {
    fn from(error: BudgetExceeded) -> Self {
        Self::resource_exhausted(error.to_string())
    }
}

pub struct Account {
    budget: Arc<Budget>,
    /// Each charge also counts against this account of an enclosing budget.
    parent: Option<Arc<Account>>,
    used: AtomicUsize,
    /// The reservations that wait, oldest first. A task grants them for as long as there are any.
    waiters: Mutex<VecDeque<(usize, oneshot::Sender<Charge>)>>,
    released: Notify,
}

/// Dropping it returns its amount.
pub struct Charge {
    account: Arc<Account>,
    amount: usize,
}

impl Account {
    pub fn open(budget: &Arc<Budget>) -> Arc<Self> {
        Self::open_nested(budget, None)
    }

    /// `budget` limits one use of the resource that `enclosing` divides.
    pub fn open_nested(budget: &Arc<Budget>, enclosing: Option<&Arc<Budget>>) -> Arc<Self> {
        Arc::new(Self {
            budget: budget.clone(),
            parent: enclosing.map(Self::open),
            used: AtomicUsize::new(0),
            waiters: Mutex::default(),
            released: Notify::new(),
        })
    }

    /// What the account may hold once `amount` more is charged.
    fn compute_share(&self, amount: usize, divisor: usize) -> usize {
        let Budget { capacity, share_divisor, min_share, reserved, ref used, .. } = *self.budget;
        let free = capacity.saturating_sub(used.get() as usize + amount);
        let share =
            (free.saturating_sub(reserved) / share_divisor / divisor).max(min_share.min(free));
        self.parent
            .as_ref()
            .map_or(share, |parent| share.min(parent.compute_share(amount, divisor)))
    }

    /// Threads that charge at the same instant may each exceed the share by their own amount.
    fn check_share(&self, amount: usize, divisor: usize) -> Result<(), BudgetExceeded> {
        let (unit, share) = (self.budget.unit, self.compute_share(amount, divisor));
        let requested = self.used.load(Ordering::Relaxed) + amount;
        (requested <= share).then_some(()).ok_or(BudgetExceeded { unit, requested, share })
    }

    /// Reduces `amount` to a reservation that waits for no release by another account.
    pub fn limit_reservation(&self, amount: usize) -> usize {
        amount.min(self.compute_share(0, 2) / 2)
    }

    /// Whether the account should release what it does not need: it holds over half of its share, or
    /// all accounts hold over two thirds of the budget without its reserve.
    pub fn is_under_pressure(&self) -> bool {
        let Budget { capacity, reserved, ref used, .. } = *self.budget;
        2 * self.used.load(Ordering::Relaxed) > self.compute_share(0, 1)
            || 3 * used.get() as usize > 2 * (capacity - reserved)
    }

    pub fn create_empty_charge(self: &Arc<Self>) -> Charge {
        Charge { account: self.clone(), amount: 0 }
    }

    /// For what the node holds already, and must give up if this fails.
    pub fn try_charge(self: &Arc<Self>, amount: usize) -> Result<Charge, BudgetExceeded> {
        let mut charge = self.create_empty_charge();
        charge.try_resize(amount).map(|()| charge)
    }

    /// For what the node has yet to allocate. Reservations fill half of the account's share, which
    /// leaves the rest for the charges that cannot wait.
    pub async fn wait_for_charge(self: &Arc<Self>, amount: usize) -> Charge {
        let granted = {
            let mut waiters = self.waiters.lock();
            if waiters.is_empty() {
                if let Some(charge) = self.try_reserve(amount) {
                    return charge;
                }
                tokio::spawn(self.clone().grant_reservations());
            }
            let (sender, granted) = oneshot::channel();
            waiters.push_back((amount, sender));
            granted
        };
        granted.await.expect("a reservation leaves the queue only with its charge")
    }

    /// Like [`Account::wait_for_charge`], for a caller that tries again by itself.
    pub fn try_reserve(self: &Arc<Self>, amount: usize) -> Option<Charge> {
        self.check_share(amount, 2).ok()?;
        let mut charge = self.create_empty_charge();
        charge.set_amount(amount);
        Some(charge)
    }

    /// A task of its own, because a connection whose socket is full does not poll its reservations,
    /// and must not delay those of other connections.
    async fn grant_reservations(self: Arc<Self>) {
        loop {
            let _ = tokio::time::timeout(RECHECK_INTERVAL, self.released.notified()).await;
            let mut waiters = self.waiters.lock();
            waiters.retain(|(_, sender)| !sender.is_closed());
            while let Some(charge) =
                waiters.front().and_then(|(amount, _)| self.try_reserve(*amount))
            {
                let _ = waiters.pop_front().expect("the queue has a front").1.send(charge);
            }
            if waiters.is_empty() {
                return;
            }
        }
    }
}

impl Charge {
    pub fn get_amount(&self) -> usize {
        self.amount
    }

    /// Only growth can fail, and then changes nothing.
    pub fn try_resize(&mut self, amount: usize) -> Result<(), BudgetExceeded> {
        if amount > self.amount {
            let result = self.account.check_share(amount - self.amount, 1);
            result.inspect_err(|_| _ = self.account.budget.refusals.inc())?;
        }
        self.set_amount(amount);
        Ok(())
    }

    fn set_amount(&mut self, amount: usize) {
        let previous = std::mem::replace(&mut self.amount, amount);
        for account in std::iter::successors(Some(&self.account), |account| account.parent.as_ref())
        {
            if amount > previous {
                account.used.fetch_add(amount - previous, Ordering::Relaxed);
                account.budget.used.inc_by((amount - previous) as i64);
            } else if amount < previous {
                account.used.fetch_sub(previous - amount, Ordering::Relaxed);
                account.budget.used.dec_by((previous - amount) as i64);
                account.released.notify_one();
            }
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set_amount(0);
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};

    use super::*;

    fn build_budget() -> Arc<Budget> {
        build_budget_with_reserve(0, 0)
    }

    fn build_budget_with_reserve(min_share: usize, reserved: usize) -> Arc<Budget> {
        let (used, refusals) = Default::default();
        Arc::new(Budget {
            unit: "bytes",
            capacity: 90_000,
            share_divisor: 8,
            min_share,
            reserved,
            used,
            refusals,
        })
    }

    fn fill_account(account: &Arc<Account>) -> Vec<Charge> {
        std::iter::from_fn(|| account.try_charge(100).ok()).collect()
    }

    #[test]
    fn greedy_accounts_leave_a_remainder_for_a_small_one() {
        let budget = build_budget();
        let mut charges = fill_account(&Account::open(&budget));
        assert_eq!(budget.used.get(), 10_000);
        charges.extend((0..400).flat_map(|_| fill_account(&Account::open(&budget))));
        assert!((80_000..90_000).contains(&budget.used.get()));
        assert!(Account::open(&budget).try_charge(10).is_ok());
        drop(charges);
        assert_eq!((budget.used.get(), budget.refusals.get()), (0, 401));
    }

    #[test]
    fn an_account_gets_its_minimum_after_a_hundred_have_filled_their_shares() {
        let budget = build_budget_with_reserve(300, 30_000);
        let _charges: Vec<_> = (0..100).map(|_| fill_account(&Account::open(&budget))).collect();
        assert!(Account::open(&budget).wait_for_charge(300).now_or_never().is_some());
    }

    #[test]
    fn a_nested_budget_leaves_the_rest_to_other_accounts() {
        let (budget, (used, refusals)) = (build_budget(), Default::default());
        let nested = Arc::new(Budget { capacity: 40_000, used, refusals, ..*budget });
        let fill = |_| fill_account(&Account::open_nested(&nested, Some(&budget)));
        let charges: Vec<_> = (0..400).map(fill).collect();
        assert!((39_000..40_000).contains(&budget.used.get()));
        assert!(Account::open(&budget).try_charge(5000).is_ok());
        drop(charges);
        assert_eq!((budget.used.get(), nested.used.get()), (0, 0));
    }

    #[tokio::test]
    async fn reservations_wait_in_order_and_leave_room_for_other_charges() {
        let account = Account::open(&build_budget());
        let first = account.wait_for_charge(5000).await;
        let [mut large, mut small] =
            [4000, 1].map(|amount| account.wait_for_charge(amount).boxed());
        assert!(poll!(&mut large).is_pending() && poll!(&mut small).is_pending());
        assert!(account.try_charge(4000).is_ok());
        drop(first);
        // The first in the queue is not polled, and delays nothing.
        assert_eq!((small.await.get_amount(), large.await.get_amount()), (1, 4000));
    }

    #[tokio::test]
    async fn a_reservation_proceeds_when_another_account_releases() {
        let budget = build_budget();
        let (account, others) = (Account::open(&budget), fill_account(&Account::open(&budget)));
        let mut waiting = account.wait_for_charge(5000).boxed();
        assert!(poll!(&mut waiting).is_pending());
        drop(others);
        assert_eq!(waiting.await.get_amount(), 5000);
    }
}
