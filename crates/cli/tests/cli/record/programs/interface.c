/* With -DLIBRARY, an MPI of one rank that has the standard binary interface in version -DMAJOR, and
 * aborts at a handle or status of any other. Without, a program that uses it. */
#include <stdlib.h>
#include <string.h>

enum { NO_COMM = 0x100, WORLD = 0x101, INT = 0x209, BYTE = 0x247, ANY_SOURCE = -1, PROC_NULL = -3 };
typedef struct { int source, tag, error, own[5]; } Status;

#ifdef LIBRARY
#define CHECK(holds) ((holds) ? 0 : (abort(), 1))
#define UNUSED(name) int PMPI_##name(void) { abort(); }
int MPI_Init(void) { return 0; }
int MPI_Finalize(void) { return 0; }
int PMPI_Get_library_version(char *text) { return !strcpy(text, "MPICH Version: 5"); }
int PMPI_Abi_get_version(int *major) { return *major = MAJOR, 0; }
int PMPI_Comm_get_parent(long *comm) { return *comm = NO_COMM, 0; }
int PMPI_Comm_rank(long comm, int *rank) { return *rank = 0, CHECK(comm == WORLD && MAJOR == 1); }
int PMPI_Comm_size(long comm, int *size) { return *size = 1, CHECK(comm == WORLD); }
int PMPI_Type_size_x(long type, long *size) { return *size = 4, CHECK(type == INT); }
int PMPI_Test_cancelled(Status *status, int *flag) { return *flag = status->own[0], 0; }
int PMPI_Get_elements_x(Status *status, long type, long *n) { return *n = status->own[4], CHECK(type == BYTE); }
int MPI_Send(void) { return 0; }
int MPI_Recv(void *in, int count, long type, int source, int tag, long comm, Status *status) {
    if (status) *status = (Status){0, tag, 0, {0, 0, 0, 0, 8}};
    return 0;
}
UNUSED(Comm_test_inter) UNUSED(Comm_group) UNUSED(Comm_remote_group) UNUSED(Group_size)
UNUSED(Group_translate_ranks) UNUSED(Group_free) UNUSED(Topo_test) UNUSED(Cartdim_get)
UNUSED(Cart_shift) UNUSED(Graph_neighbors_count) UNUSED(Graph_neighbors)
UNUSED(Dist_graph_neighbors_count) UNUSED(Dist_graph_neighbors) UNUSED(Request_get_status)
#else
int MPI_Init(void *, void *), MPI_Finalize(void), MPI_Send(void *, int, long, int, int, long);
int MPI_Recv(void *, int, long, int, int, long, Status *);

int main(void) {
    int data[4] = {0};
    MPI_Init(NULL, NULL);
    MPI_Send(data, 2, INT, PROC_NULL, 5, WORLD);
    MPI_Send(data, 2, INT, 0, 5, WORLD);
    MPI_Recv(data, 4, INT, ANY_SOURCE, 5, WORLD, NULL);
    return MPI_Finalize();
}
#endif
