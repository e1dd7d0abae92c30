//! Who is answered on an enquiry.

use super::{End, any_port};
use selvedge_links::{Authority, Limits, Terms};
use selvedge_view::{Applicant, Founding, View};

#[tokio::test]
async fn credentials_that_expired_unused_are_refused_as_on_a_link() {
    let authority = Authority::generate().unwrap();
    let (mut asked, (knocks, mut knocked)) =
        (End::peer(&authority, "a"), tokio::sync::mpsc::channel(1));
    asked.links.take_enquiries(knocks);
    let members = Vec::from_iter(["a", "member"].into_iter().zip(1..).map(|(name, port)| {
        let (address, kinds) = (([127, 0, 0, 1], port).into(), Default::default());
        Applicant { name: name.into(), site: name.into(), address, weight: 1, kinds }
    }));
    let (fabric, declared, grace) = (authority.fabric(), Vec::new(), Default::default());
    let view = View::found(Founding { fabric, slots: 8, members, declared, grace }).unwrap();
    for (name, join_by, is_admitted) in
        [("late", 1, false), ("member", 1, true), ("new", 1 << 40, true)]
    {
        let terms = Terms { join_by: Some(join_by), ..Terms::default() };
        let asker =
            End::at(&authority.issue_on(name, terms).unwrap(), any_port(), Limits::default());
        let dial = asker.links.enquirer().dial(asked.address, name);
        let answer = async {
            loop {
                asked.turn().await;
                if let Ok(knock) = knocked.try_recv() {
                    return knock.answer("a").await;
                }
            }
        };
        let (_dialled, answered) = tokio::join!(dial, answer);
        assert_eq!(answered.unwrap().admit(Some(&view)).is_ok(), is_admitted, "{name}");
    }
}
