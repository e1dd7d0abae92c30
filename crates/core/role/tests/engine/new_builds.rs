//! Each row of "Shipping a new build" in docs/roles.md does what it says.

use crate::world::{World, id};
use selvedge_role::{Context, Map, Registry, Rest, Result, Role, Value, role, stored};

fn build<R: Role>() -> Registry {
    Registry::default().with_role::<R>()
}

#[stored]
#[derive(Default)]
struct OldCard {
    spent: u64,
}

#[role(kind = "card", crate = selvedge_role)]
impl OldCard {
    pub fn spend(&mut self) {
        self.spent += 1;
    }
}

#[stored]
struct Card {
    spent: u64,
    /// `None` is no limit at all.
    limit: Option<u64>,
}

impl Default for Card {
    fn default() -> Card {
        Card { spent: 0, limit: Some(500), rest: Rest::NONE }
    }
}

#[role(kind = "card", crate = selvedge_role)]
impl Card {
    pub fn limit(&self) -> Option<u64> {
        self.limit
    }
}

#[test]
fn an_added_option_starts_from_the_types_default() {
    let mut world = World::new(build::<OldCard>());
    world.call(OldCard::at(0).spend()).unwrap();
    world.deploy(build::<Card>());
    assert_eq!(world.call(Card::at(0).limit()), Ok(Some(500)));
}

#[stored]
#[derive(Default)]
struct OldMeter(u64);

#[role(kind = "meter", crate = selvedge_role)]
impl OldMeter {
    pub fn add(&mut self) {
        self.0 += 1;
    }
}

#[stored]
#[derive(Default)]
struct Meter(u64);

#[role(kind = "meter", version = 2, crate = selvedge_role)]
impl Meter {
    /// Euros become cents.
    fn on_migrate(_: &mut Context, _: u32, value: &mut Value) -> Result {
        if let Some(euros) = value.as_u64() {
            *value = (euros * 100).into();
        }
        Ok(())
    }

    pub fn add(&mut self) -> u64 {
        self.0 += 1;
        self.0
    }
}

#[test]
fn a_declared_role_that_was_never_called_can_be_migrated() {
    let mut world = World::new(build::<OldMeter>());
    world.call(OldMeter::at(0).add()).unwrap();
    // This is all that happens to a declared role that gets no call.
    world.fail_over(&id("meter/1"));
    world.deploy(build::<Meter>());
    assert_eq!(world.call(Meter::at(0).add()), Ok(101));
    assert_eq!(world.warnings, [""; 0]);
    assert_eq!(world.call(Meter::at(1).add()), Ok(1));
}

#[stored]
struct OldOrder {
    item: String,
    fax: String,
}

#[stored]
#[derive(Default)]
struct OldShop;

#[role(kind = "shop", crate = selvedge_role)]
impl OldShop {
    pub fn order(&mut self, cx: &mut Context) {
        let order = OldOrder { item: "tea".into(), fax: "123".into(), rest: Rest::NONE };
        Map::<u64, OldOrder>::new("open").insert(cx, &1, &order);
    }
}

#[stored]
struct Order {
    item: String,
}

const OPEN: Map<u64, Order> = Map::new("open");
const SHIPPED: Map<u64, Order> = Map::new("shipped");

#[stored]
#[derive(Default)]
struct Shop;

#[role(kind = "shop", version = 2, crate = selvedge_role)]
impl Shop {
    /// Drops `fax`, by writing each order again without it.
    fn on_migrate(cx: &mut Context, _: u32, _: &mut Value) -> Result {
        for (key, order) in OPEN.iter(cx).collect::<Result<Vec<_>>>()? {
            OPEN.insert(cx, &key, &order);
        }
        Ok(())
    }

    pub fn ship(&mut self, cx: &mut Context) -> Result {
        if let Some((key, order)) = OPEN.first(cx)? {
            OPEN.remove(cx, &key);
            SHIPPED.insert(cx, &key, &order);
        }
        Ok(())
    }
}

#[test]
fn a_migration_drops_a_field_of_a_maps_values() {
    let mut world = World::new(build::<OldShop>());
    world.call(OldShop::at(0).order()).unwrap();
    world.deploy(build::<Shop>());
    assert_eq!(world.call(Shop::at(0).ship()), Ok(()));
}
