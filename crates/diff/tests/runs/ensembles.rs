//! An ensemble is as quick as its slowest member, whichever that is.

use crate::jobs::imported;
use crate::{Recorded, diff};

const MS: i64 = 1_000_000;

/// Members of two ranks make 20 steps of 10 ms, and the `slow` one of 15 ms.
fn ensemble(members: u32, slow: Option<u32>) -> Recorded {
    let mut table = "rank,node,step,op,region,start_ns,end_ns,comm\n".to_owned();
    for rank in 0..2 * members {
        let (member, comm) = (rank / 2, 1 + rank / 2);
        let step_ns = if slow == Some(member) { 15 * MS } else { 10 * MS };
        for step in 1..=20 {
            let (start, sum, end) = ((step - 1) * step_ns, step * step_ns - 5000, step * step_ns);
            table += &format!("{rank},{member},{step},compute,work,{start},{sum},\n");
            table += &format!("{rank},{member},{step},allreduce,sum,{sum},{end},{comm}\n");
        }
    }
    imported(&table)
}

#[test]
fn any_member_that_slows_down_lengthens_the_step() {
    for members in [2, 3, 16, 17] {
        let before = ensemble(members, None);
        for slow in [0, members - 1] {
            let found = diff([&before, &ensemble(members, Some(slow))], [true; 2]);
            assert_eq!(found.mean_step_change_ns.0, 5 * MS, "{slow} of {members}");
            assert_eq!(found.findings[0].ranks[0].0, 2 * slow, "{}", found.answer);
        }
    }
}
