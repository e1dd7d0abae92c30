//! A read that carries a stamp shows all that the role will do for it, or says that it can't yet.

use crate::fabric::Fabric;
use selvedge_role::{Flow, Registry, Result, role, stored};
use selvedge_types::Duration;
use selvedge_types::net::Access;

#[stored(crate = selvedge_role)]
#[derive(Default)]
struct Gate {
    opened: u8,
    is_free: bool,
}

#[role(kind = "gate", crate = selvedge_role)]
impl Gate {
    pub async fn open(cx: Flow<'_, Self>) -> Result {
        while !cx.step("look", |me, _| Ok(me.is_free))? {
            cx.sleep(Duration::from_millis(500)).await?;
        }
        cx.step("open", |me, _| {
            me.opened += 1;
            Ok(())
        })
    }

    pub fn free(&mut self) {
        self.is_free = true;
    }

    pub fn opened(&self) -> u8 {
        self.opened
    }
}

#[tokio::test]
async fn a_stamped_read_waits_for_an_async_call_with_its_stamp() {
    let mut fabric = Fabric::start_with(Registry::stock().with_role::<Gate>()).await;
    let gateway = fabric.gateway_with(Registry::stock().with_role::<Gate>());
    fabric.http = fabric.open(gateway, None);
    let (admin, stamp) = (fabric.bearer(Access::Admin), fabric.stamp().await);
    let ask = async |line: &str, stamp: &str| fabric.send(line, &[&admin, stamp], "").await;
    let (read, show) = ("POST /v1/roles/gate/a/opened", "GET /v1/roles/gate/a");
    assert_eq!(ask("POST /v1/roles/gate/a/open", &stamp).await.status, 504);
    assert_eq!(ask(read, &fabric.stamp().await).await.json(), 0);
    for answer in futures_util::future::join_all([ask(read, &stamp), ask(show, &stamp)]).await {
        answer.assert_error(503, "still running");
    }
    let (answer, _) = tokio::join!(ask(read, &stamp), fabric.ask("POST /v1/roles/gate/a/free", ""));
    assert_eq!(answer.json(), 1);
}
