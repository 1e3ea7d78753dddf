//! The manual's recipes for systems that the tests do not have.

const OPERATIONS: &str = include_str!("../../../../docs/operations.md");

#[test]
fn neither_the_slurm_job_nor_its_step_ends_with_one_node() {
    for command in ["#SBATCH ", "srun "] {
        let line = OPERATIONS.lines().find(|it| it.starts_with(command)).expect(command);
        assert!(line.split(' ').any(|word| word == "--no-kill"), "{line}");
    }
}
