//! The table of MPI's functions against the standard's list of them.

use ripplecast_trace::{Collective, MpiCall, Op, Quirk, Unmodelled};

fn standard() -> impl Iterator<Item = &'static str> {
    include_str!("mpi_functions.txt").lines().skip(1).flat_map(str::split_whitespace)
}

#[test]
fn no_function_of_the_standard_is_left_out_in_any_spelling() {
    assert!(standard().count() > 500);
    for name in standard() {
        let (lower, upper) = (name.to_lowercase(), name.to_uppercase());
        let call = MpiCall::of_word(&lower);
        assert!(call.is_some(), "MPI_{name} is not in the table");
        for spelling in [
            format!("MPI_{name}"),
            format!("PMPI_{name}_c"),
            format!("MPIX_{name}"),
            format!("MPI_{upper}"),
            format!("mpi_{lower}__"),
            format!("mpi_{lower}_f08ts_"),
            format!("MPI_{name}_c_f08"),
            format!("MPI_{name}()  "),
            format!("int MPI_{name}(const void *, int) C"),
            format!("MPI_{name}() [ <comm> = <0x44> ]"),
        ] {
            assert_eq!(MpiCall::named(&spelling), call, "{spelling}");
        }
    }
}

#[test]
fn nothing_that_moves_data_or_waits_is_local() {
    let verbs = "send recv probe wait test_all gather scatter reduce scan bcast barrier alltoall \
        read write put accumulate fence lock flush spawn connect accept split dup merge arrived ready";
    let local = standard().map(str::to_lowercase).filter(|word| {
        let call = MpiCall::of_word(word).unwrap();
        let last = word.rsplit('_').next().unwrap();
        call == MpiCall::LOCAL && verbs.split(' ').any(|verb| last.ends_with(verb))
    });
    let expected = "attr_put info_dup query_thread t_cvar_read t_cvar_write t_event_read \
        t_init_thread \
        t_pvar_read t_pvar_write type_create_hindexed_block type_create_indexed_block type_dup";
    assert_eq!(local.collect::<Vec<_>>().join(" "), expected);
}

#[test]
fn forms_of_a_collective_and_unknown_names() {
    let call = |name| MpiCall::named(name).map(|call| (call.op, call.quirk));
    let (blind, among) = (Unmodelled::Other, Unmodelled::Neighbourhood);
    assert_eq!(call("MPI_Igatherv_c"), Some((Op::Icollective(Collective::Gather), Quirk::None)));
    assert_eq!(call("MPI_Exscan_init"), Some((Op::Unmodelled(blind), Quirk::BlindInit)));
    assert_eq!(call("MPI_Ineighbor_alltoallw"), Some((Op::Unmodelled(among), Quirk::None)));
    for unknown in ["MPI_Teleport", "MPIX_Comm_agree", "MPI_Comm_shrink", "MPI_Win_notify"] {
        assert_eq!(MpiCall::named(unknown), Some(MpiCall::UNKNOWN), "{unknown}");
    }
    for own in ["damping", "compile_send", "my_mpi_send", "void f(MPI_Comm)", "Solver::mpi_wait"] {
        assert_eq!(call(own), None, "{own}");
    }
}
