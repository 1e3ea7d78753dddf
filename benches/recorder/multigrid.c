/* hypre's conjugate gradients with algebraic multigrid, on a Laplacian in strips.
 *
 *     multigrid SIDE SOLVES [TURNS]
 *
 * Each rank has SIDE by SIDE unknowns, so a smaller side makes more calls a second.
 *
 * Two runs differ by more than recording costs. So with TURNS, as many solves again are made within
 * a callback of MPI's, where the recorder only passes calls on, and the two kinds take turns. */
#include <HYPRE.h>
#include <HYPRE_krylov.h>
#include <HYPRE_parcsr_ls.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

static HYPRE_ParVector vector(int first, int last, double value) {
    HYPRE_IJVector builder;
    HYPRE_ParVector result;
    HYPRE_IJVectorCreate(MPI_COMM_WORLD, first, last, &builder);
    HYPRE_IJVectorSetObjectType(builder, HYPRE_PARCSR);
    HYPRE_IJVectorInitialize(builder);
    HYPRE_IJVectorAssemble(builder);
    HYPRE_IJVectorGetObject(builder, (void **)&result);
    HYPRE_ParVectorSetConstantValues(result, value);
    return result;
}

static HYPRE_ParCSRMatrix laplacian(int first, int last, int side, int rows) {
    HYPRE_IJMatrix builder;
    HYPRE_ParCSRMatrix result;
    HYPRE_IJMatrixCreate(MPI_COMM_WORLD, first, last, first, last, &builder);
    HYPRE_IJMatrixSetObjectType(builder, HYPRE_PARCSR);
    HYPRE_IJMatrixInitialize(builder);
    for (int row = first; row <= last; row++) {
        int count = 1, columns[5] = {row};
        double values[5] = {4, -1, -1, -1, -1};
        if (row >= side) columns[count++] = row - side;
        if (row + side < rows) columns[count++] = row + side;
        if (row % side > 0) columns[count++] = row - 1;
        if (row % side < side - 1) columns[count++] = row + 1;
        HYPRE_IJMatrixSetValues(builder, 1, &count, &row, columns, values);
    }
    HYPRE_IJMatrixAssemble(builder);
    HYPRE_IJMatrixGetObject(builder, (void **)&result);
    return result;
}

struct work {
    HYPRE_Solver solver;
    HYPRE_ParCSRMatrix matrix;
    HYPRE_ParVector right, solution;
    int solves;
    double seconds;
};

static void solve(struct work *work) {
    MPI_Barrier(MPI_COMM_WORLD);
    double began = MPI_Wtime();
    for (int count = 0; count < work->solves; count++) {
        HYPRE_ParVectorSetConstantValues(work->solution, 0);
        HYPRE_ParCSRPCGSolve(work->solver, work->matrix, work->right, work->solution);
    }
    work->seconds += MPI_Wtime() - began;
}

static int solve_in_callback(MPI_Comm comm, int key, void *state, void *work, void *copy, int *is_copied) {
    solve(work);
    *is_copied = 0;
    return MPI_SUCCESS;
}

int main(int argc, char **argv) {
    int rank, ranks, side = atoi(argv[1]), solves = atoi(argv[2]), turns = argc > 3 ? atoi(argv[3]) : 0;
    HYPRE_Solver solver, multigrid;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    HYPRE_Init();
    int own = side * side, first = rank * own, last = first + own - 1;
    HYPRE_ParCSRMatrix matrix = laplacian(first, last, side, ranks * own);
    HYPRE_ParVector right = vector(first, last, 1), solution = vector(first, last, 0);
    HYPRE_BoomerAMGCreate(&multigrid);
    HYPRE_BoomerAMGSetTol(multigrid, 0);
    HYPRE_BoomerAMGSetMaxIter(multigrid, 1);
    HYPRE_ParCSRPCGCreate(MPI_COMM_WORLD, &solver);
    HYPRE_ParCSRPCGSetTol(solver, 1e-10);
    HYPRE_ParCSRPCGSetPrecond(solver, HYPRE_BoomerAMGSolve, HYPRE_BoomerAMGSetup, multigrid);
    HYPRE_ParCSRPCGSetup(solver, matrix, right, solution);

    struct work seen = {solver, matrix, right, solution, turns ? (solves + turns - 1) / turns : solves};
    struct work unseen = seen;
    int key;
    MPI_Comm copy;
    MPI_Comm_create_keyval(solve_in_callback, MPI_COMM_NULL_DELETE_FN, &key, NULL);
    MPI_Comm_set_attr(MPI_COMM_SELF, key, &unseen);
    if (!turns) solve(&seen);
    for (int turn = 0; turn < turns; turn++) {
        if (turn % 2) solve(&seen);
        MPI_Comm_dup(MPI_COMM_SELF, &copy);
        if (turn % 2 == 0) solve(&seen);
    }
    double residual;
    HYPRE_ParCSRPCGGetFinalRelativeResidualNorm(solver, &residual);
    if (rank == 0) printf("Loop time of %f s, %f s unseen, residual %a\n", seen.seconds, unseen.seconds, residual);
    return MPI_Finalize();
}
