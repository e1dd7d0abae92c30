//! Two releases of two roles. A till gains a field and a method, and a purse is migrated.

use selvedge::Program;

/// Adds the later release's roles if `COURIERS_LATER` is set, and otherwise the earlier one's.
pub fn add_to(program: Program) -> Program {
    match std::env::var_os("COURIERS_LATER") {
        None => program.role::<earlier::Till>().role::<earlier::Purse>(),
        Some(_) => program.role::<later::Till>().role::<later::Purse>(),
    }
}

mod earlier {
    use selvedge::{Context, Flow, Result, role, stored};

    #[stored]
    #[derive(Default)]
    pub struct Till {
        cents: u64,
    }

    #[role(kind = "till")]
    impl Till {
        pub fn sell(&mut self, cents: u64) -> u64 {
            self.cents += cents;
            self.cents
        }

        pub fn tip(&mut self, cx: &mut Context, money: u64) {
            cx.send(Purse::at("used").add(money));
        }

        pub async fn pay(cx: Flow<'_, Self>, money: u64) -> Result<u64> {
            cx.call(Purse::at("used").add(money)).await
        }
    }

    #[stored]
    #[derive(Default)]
    pub struct Purse {
        money: u64,
    }

    #[role(kind = "purse")]
    impl Purse {
        /// Counts in euros.
        pub fn add(&mut self, money: u64) -> u64 {
            self.money += money;
            self.money
        }
    }
}

mod later {
    use selvedge::{Context, Duration, Flow, Result, Value, role, stored};

    #[stored]
    #[derive(Clone, Default)]
    pub struct Till {
        cents: u64,
        sales: u64,
        audits: u64,
    }

    #[role(kind = "till")]
    impl Till {
        pub fn sell(&mut self, cents: u64) -> u64 {
            self.cents += cents;
            self.sales += 1;
            self.cents
        }

        pub async fn pay(cx: Flow<'_, Self>, money: u64) -> Result<u64> {
            cx.call(Purse::at("used").add(money)).await
        }

        /// Sets a timer for a method that the earlier release lacks.
        pub fn announce(&mut self, cx: &mut Context, seconds: u64) {
            cx.set_timer("audit", Duration::from_secs(seconds), Till::at(cx.name()).audit());
        }

        fn audit(&mut self) {
            self.audits += 1;
        }

        pub fn books(&self) -> Till {
            self.clone()
        }
    }

    #[stored]
    #[derive(Default)]
    pub struct Purse {
        money: u64,
    }

    #[role(kind = "purse", version = 2)]
    impl Purse {
        /// Running this twice would show.
        fn on_migrate(_cx: &mut Context, _from: u32, value: &mut Value) -> Result {
            value["money"] = (value["money"].as_u64().unwrap_or(0) * 100).into();
            Ok(())
        }

        /// Counts in cents.
        pub fn add(&mut self, money: u64) -> u64 {
            self.money += money;
            self.money
        }
    }
}
