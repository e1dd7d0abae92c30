//! Roles that are not declared, and a workload that suspends them, deletes them and leaves them alone.

use crate::{User, Verdict, Workload};
use selvedge_role::{Call, CallError, Context, Control, Map, Result, Role, ensure, role, stored};
use selvedge_types::{Duration, RoleId};

/// How many of a run's sites call them.
const BUSY_SITES: u32 = 2;
/// How long after the faults a timer may still be late.
const TIMEOUT: Duration = Duration::from_secs(90);

const NOTES: Map<u64, ()> = Map::new("notes");

/// Keeps numbers.
#[stored(crate = selvedge_role)]
#[derive(Default)]
pub struct Mayfly {
    count: usize,
}

#[role(kind = "sim-mayfly", crate = selvedge_role)]
impl Mayfly {
    /// Keeps `number`, and has the role `witness` keep it too.
    pub fn note(&mut self, cx: &mut Context, number: u64, witness: String) {
        self.keep(cx, number);
        cx.send(Mayfly::at(witness).keep(number));
    }

    /// Has the role `witness` keep `number` after a while. Gives the time by its owner's clock.
    pub fn note_later(&mut self, cx: &mut Context, number: u64, witness: String, ms: u64) -> u64 {
        cx.set_timer("later", Duration::from_millis(ms), Mayfly::at(witness).keep(number));
        cx.now_ms()
    }

    /// The time by a holder's clock.
    pub fn clock(&self, cx: &Context) -> u64 {
        cx.now_ms()
    }

    /// The numbers, in order.
    pub fn notes(&self, cx: &Context) -> Result<Vec<u64>> {
        let notes: Vec<u64> = NOTES.iter(cx).map(|it| Ok(it?.0)).collect::<Result<_>>()?;
        ensure!(notes.len() == self.count, "it counted {} and has {notes:?}", self.count);
        Ok(notes)
    }

    fn keep(&mut self, cx: &mut Context, number: u64) {
        self.count += 1;
        NOTES.insert(cx, &number, &());
    }
}

/// Shows that what was deleted stays so, that a suspended role runs nothing, that messages arrive
/// once across deletions of their sender, and that timers fire in roles that nobody calls.
pub struct Mayflies;

/// What one caller knows of one role.
#[derive(Default)]
struct Life {
    name: String,
    /// Acknowledged since the last deletion, and before it.
    kept: Vec<u64>,
    deleted: Vec<u64>,
    /// Whether a control with an unknown outcome may still take effect.
    is_unsure: bool,
}

/// One caller's roles, and what its witness must come to have.
#[derive(Default)]
pub struct Diary {
    lives: Vec<Life>,
    witness: Life,
    /// The numbers that timers are to send it, and when each was set.
    alarms: Vec<(u64, u64)>,
}

impl Life {
    async fn control(&mut self, user: &User, control: Control) -> bool {
        let role = RoleId::new(Mayfly::KIND, &self.name).expect("the name is plain");
        let ended = Call::<()>::decode_outcome(user.execute(control.operation(role)).await);
        self.is_unsure |= ended.as_ref().is_err_and(CallError::may_have_run);
        ended.is_ok()
    }

    /// Says whether the role could be read.
    async fn check(&self, user: &User) -> Result<bool, String> {
        let name = &self.name;
        let notes = match user.call(Mayfly::at(name).notes()).await {
            Err(CallError::Role(selvedge_role::Error::Suspended(_))) if self.is_unsure => {
                return Ok(true);
            }
            Err(CallError::Role(error)) => return Err(format!("mayfly {name}: {error}")),
            Err(CallError::Fabric(_)) => return Ok(false),
            Ok(notes) => notes,
        };
        if let Some(number) = self.deleted.iter().find(|number| notes.contains(number)) {
            return Err(format!("mayfly {name} has {number}, which was deleted"));
        }
        match self.kept.iter().find(|number| !self.is_unsure && !notes.contains(number)) {
            Some(number) => Err(format!("mayfly {name} lacks {number}")),
            None => Ok(true),
        }
    }
}

impl Diary {
    async fn step(&mut self, user: &User, number: u64) -> Verdict {
        let (witness, site) = (&mut self.witness, user.site());
        if self.lives.last().is_none_or(|life| life.is_unsure) {
            self.lives.push(Life { name: format!("{site}-{number}"), ..Life::default() });
        }
        let life = self.lives.last_mut().expect("there is one");
        let note = Mayfly::at(&life.name).note(number, witness.name.clone());
        match user.random(10) {
            0 if life.control(user, Control::Delete).await => life.deleted.append(&mut life.kept),
            1 if life.control(user, Control::Suspend).await => {
                if user.call(note).await.is_ok() {
                    return Err(format!("mayfly {} ran while it was suspended", life.name));
                }
                life.is_unsure |= !life.control(user, Control::Resume).await;
            }
            0 | 1 => {}
            2 | 3 => {
                let alarm = Mayfly::at(format!("alarm-{site}-{number}"));
                let set = alarm.note_later(number, witness.name.clone(), user.random(6000));
                self.alarms.extend(user.call(set).await.ok().map(|set_at| (number, set_at)));
            }
            4 | 5 => _ = life.check(user).await?,
            _ if user.call(note).await.is_ok() => {
                life.kept.push(number);
                witness.kept.push(number);
            }
            _ => {}
        }
        Ok(())
    }
}

impl Workload for Mayflies {
    type Record = Diary;

    async fn run(&self, user: User) -> Result<Diary, String> {
        let mut diary = Diary::default();
        diary.witness.name = format!("witness-{}", user.site());
        for number in (0..).take_while(|_| !user.is_over() && user.site() < BUSY_SITES) {
            diary.step(&user, number).await?;
            user.sleep(Duration::from_millis(user.random(500))).await;
        }
        Ok(diary)
    }

    async fn check(&self, user: User, diaries: Vec<Diary>) -> Verdict {
        let give_up = user.now() + TIMEOUT;
        for Diary { lives, mut witness, alarms } in
            diaries.into_iter().filter(|it| !it.lives.is_empty())
        {
            let now = loop {
                match user.call(Mayfly::at(&witness.name).clock()).await {
                    Ok(now) => break now,
                    Err(why) if user.now() > give_up => return Err(why.into()),
                    Err(_) => user.sleep(Duration::from_millis(500)).await,
                }
            };
            // A clock that was ahead has put its timers far off.
            witness.kept.extend(alarms.iter().filter(|it| it.1 <= now).map(|it| it.0));
            // The witness comes first, since reading a role would wake it.
            for life in [&witness].into_iter().chain(&lives) {
                loop {
                    let may_wait = user.now() < give_up;
                    match life.check(&user).await {
                        Ok(true) => break,
                        Ok(false) if may_wait => {}
                        Ok(false) => return Err(format!("mayfly {} can't be read", life.name)),
                        Err(_) if may_wait && life.name == witness.name => {}
                        Err(why) => return Err(why),
                    }
                    user.sleep(Duration::from_millis(500)).await;
                }
            }
        }
        Ok(())
    }
}
