//! Making, listing, changing and revoking named tokens. Each takes the admin token.

use crate::Client;
use futures_util::future::try_join_all;
use selvedge_access::{DIRECTORIES, Directory, Listed};
use selvedge_links::named;
use selvedge_role::CallError;
use selvedge_types::Duration;
use selvedge_types::operation::Failure;
use selvedge_types::token::Grant;

impl Client {
    /// Makes a token that ends after `life`, and gives its secret, which nothing else keeps.
    pub async fn create_token(
        &self,
        grant: Grant,
        life: Option<Duration>,
    ) -> Result<(String, Listed), CallError> {
        grant.check().map_err(Failure::Invalid)?;
        let home = Directory::of_name(&grant.name);
        // Peers find it by its id and people by its name, so both must lead to one directory.
        let fits = |secret: String| {
            let id = named::id_of(&secret)?;
            (Directory::of_id(id) == home).then_some((secret, id))
        };
        let (secret, id) =
            std::iter::repeat_with(named::draw).find_map(fits).expect("one in 16 fits");
        let life_ms = life.map(|it| it.as_millis().try_into().unwrap_or(u64::MAX));
        Ok((secret, self.invoke(Directory::at(home).create(id, grant, life_ms)).await?))
    }

    /// The tokens that have not been revoked, by name.
    pub async fn tokens(&self) -> Result<Vec<Listed>, CallError> {
        let list = async |directory| {
            let mut all = Vec::<Listed>::new();
            loop {
                let after = all.last().map_or(String::new(), |it| it.grant.name.to_string());
                match self.invoke(Directory::at(directory).list(after)).await? {
                    page if page.is_empty() => return Ok::<_, CallError>(all),
                    page => all.extend(page),
                }
            }
        };
        let mut all = try_join_all((0..DIRECTORIES).map(list)).await?.concat();
        all.sort_unstable_by(|a, b| a.grant.name.cmp(&b.grant.name));
        Ok(all)
    }

    /// Changes a token's quota, or with `None` lifts it. A lower one binds every peer within 20 s.
    pub async fn set_token_quota(
        &self,
        name: &str,
        quota: Option<u64>,
    ) -> Result<Listed, CallError> {
        self.invoke(Directory::at(Directory::of_name(name)).set_quota(name.into(), quota)).await
    }

    /// Lets a token work again after a restore or a take-over, which suspends them all.
    pub async fn reinstate_token(&self, name: &str) -> Result<Listed, CallError> {
        self.invoke(Directory::at(Directory::of_name(name)).reinstate(name.into())).await
    }

    /// Ends a token. No peer takes a request of its from 20 s after this has returned.
    pub async fn revoke_token(&self, name: &str) -> Result<(), CallError> {
        self.invoke(Directory::at(Directory::of_name(name)).revoke(name.into())).await
    }
}
