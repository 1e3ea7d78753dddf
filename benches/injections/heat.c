/* The heat equation on a square, by PETSc's implicit time stepper. Options set its size and steps. */
#include <petscdmda.h>
#include <petscts.h>

int main(int argc, char **argv) {
    DM grid;
    DMDALocalInfo own;
    Mat laplacian;
    Vec heat;
    TS stepper;
    PetscCall(PetscInitialize(&argc, &argv, NULL, NULL));
    PetscCall(DMDACreate2d(PETSC_COMM_WORLD, DM_BOUNDARY_PERIODIC, DM_BOUNDARY_PERIODIC, DMDA_STENCIL_STAR,
                           64, 64, PETSC_DECIDE, PETSC_DECIDE, 1, 1, NULL, NULL, &grid));
    PetscCall(DMSetFromOptions(grid));
    PetscCall(DMSetUp(grid));
    PetscCall(DMDAGetLocalInfo(grid, &own));
    PetscCall(DMCreateMatrix(grid, &laplacian));
    for (PetscInt j = own.ys; j < own.ys + own.ym; j++)
        for (PetscInt i = own.xs; i < own.xs + own.xm; i++) {
            MatStencil cells[] = {{0, j, i, 0}, {0, j, i - 1, 0}, {0, j, i + 1, 0}, {0, j - 1, i, 0}, {0, j + 1, i, 0}};
            PetscScalar weights[] = {-4, 1, 1, 1, 1};
            PetscCall(MatSetValuesStencil(laplacian, 1, cells, 5, cells, weights, INSERT_VALUES));
        }
    PetscCall(MatAssemblyBegin(laplacian, MAT_FINAL_ASSEMBLY));
    PetscCall(MatAssemblyEnd(laplacian, MAT_FINAL_ASSEMBLY));
    PetscCall(DMCreateGlobalVector(grid, &heat));
    PetscCall(VecSetRandom(heat, NULL));
    PetscCall(TSCreate(PETSC_COMM_WORLD, &stepper));
    PetscCall(TSSetProblemType(stepper, TS_LINEAR));
    PetscCall(TSSetType(stepper, TSBEULER));
    PetscCall(TSSetRHSFunction(stepper, NULL, TSComputeRHSFunctionLinear, NULL));
    PetscCall(TSSetRHSJacobian(stepper, laplacian, laplacian, TSComputeRHSJacobianConstant, NULL));
    PetscCall(TSSetTimeStep(stepper, 1));
    PetscCall(TSSetExactFinalTime(stepper, TS_EXACTFINALTIME_STEPOVER));
    PetscCall(TSSetFromOptions(stepper));
    PetscCall(TSSolve(stepper, heat));
    return PetscFinalize();
}
