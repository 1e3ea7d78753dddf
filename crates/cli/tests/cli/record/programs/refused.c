/* Under MPI_THREAD_MULTIPLE, calls whose arguments MPI refuses give their error codes. With an argument,
 * it instead makes communicators of a group that has a spawned member. */
#include <mpi.h>
#include <signal.h>

int main(int argc, char **argv) {
    int level, words[2], one[] = {1}, zero[] = {0}, is_refused = 1;
    MPI_Comm own, other, both;
    MPI_Group group;
    /* Open MPI may write to a spawned job that has ended. */
    signal(SIGPIPE, SIG_IGN);
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
    if (argc > 1) {
        MPI_Comm_get_parent(&other);
        if (other == MPI_COMM_NULL)
            MPI_Comm_spawn(argv[0], argv + 1, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &other, MPI_ERRCODES_IGNORE);
        MPI_Intercomm_merge(other, 0, &both);
        MPI_Comm_group(both, &group);
        for (int turn = 0; turn < 2; turn++) MPI_Comm_create_group(both, group, 0, &own), MPI_Comm_free(&own);
        MPI_Group_free(&group), MPI_Comm_free(&both), MPI_Comm_disconnect(&other);
        return MPI_Finalize();
    }
    MPI_Comm_dup(MPI_COMM_WORLD, &own);
    MPI_Comm_set_errhandler(own, MPI_ERRORS_RETURN);
    is_refused &= !!MPI_Allgatherv(words, 1, MPI_INT, words + 1, one, zero, MPI_DATATYPE_NULL, own);
    is_refused &= !!MPI_Alltoallv(words, 0, zero, MPI_INT, words + 1, 0, zero, MPI_INT, own);
    is_refused &= !!MPI_Alltoallv(words, one, zero, MPI_INT, words + 1, one, zero, MPI_DATATYPE_NULL, own);
    is_refused &= !!MPI_Alltoallw(words, one, zero, 0, words + 1, one, zero, 0, own);
    is_refused &= !!MPI_Reduce_scatter(words, words + 1, 0, MPI_INT, MPI_SUM, own);
    MPI_Finalize();
    return !is_refused;
}
