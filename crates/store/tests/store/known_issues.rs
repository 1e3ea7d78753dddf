//! Expected failures: each shows an open bug by its own symptom and no other.

use ripplecast_store::{Owner, Sealing, StoreError};

use crate::history::{RANKS, chunk, single, whole};
use crate::world::{World, simulate};

#[test]
fn resend_beyond_declaration() {
    simulate(async {
        let (world, owner) =
            (World::start(1, &[1, 2, 3]).await, Owner::Trace(Owner::join_id(1, 7)));
        let (store, extra) = (world.store(1), || single(chunk(owner, 1, 7, 0)));
        world.upload(owner, RANKS, whole(owner, 0..16)).await.unwrap();
        assert!(matches!(store.seal(owner, RANKS, false).await, Ok(Sealing::Waiting(_))));
        world.upload(owner, RANKS, extra()).await.unwrap();
        world.upload(owner, RANKS, whole(owner, 16..RANKS)).await.unwrap();
        let Ok(Sealing::Sealed(seal)) = store.seal(owner, RANKS, false).await else { panic!() };
        let trace = store.open_trace(&seal).await.unwrap();
        let again = store.upload_again(&trace, extra(), store.admit(100).await.unwrap()).await;
        assert!(again.is_err(), "it is fixed: remove it from the known issues");
        assert!(matches!(again, Err(StoreError::Sealed { .. })), "{again:?}");
    });
}
