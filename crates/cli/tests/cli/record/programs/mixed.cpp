// Each step spends a third of its time on a core in `physics`, and the rest in the way that ARGV[1] names.
#include <fstream>
#include <mpi.h>
#include <sstream>
#include <string>
#include <sys/mman.h>
#include <time.h>
#define APART extern "C" __attribute__((noipa)) void
#define SPIN for (volatile int round = 0; round < 200000; round++) {}
#define FOR_MS(ms, ...) for (clock_t end = clock() + ms * (CLOCKS_PER_SEC / 1000); clock() < end;) { __VA_ARGS__; }

#ifdef LIBRARY
APART couples() { FOR_MS(100, SPIN) }
#else
extern "C" void couples();
static double field[1 << 20], packed[1 << 18];
static MPI_Datatype column;

APART physics() { FOR_MS(50, SPIN) }
APART packs() { FOR_MS(100, int at = 0; MPI_Pack(field, 1, column, packed, sizeof packed, &at, MPI_COMM_WORLD)) }
APART maps() { FOR_MS(100, munmap(mmap(0, 4 << 20, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0), 4 << 20)) }
APART formats(std::ostream &&out) { FOR_MS(100, for (int cell = 0; cell < 1000; cell++) out << cell * 1.37) }
APART fills(FILE *out) { FOR_MS(100, for (int cell = 0; cell < 1000; cell++) fprintf(out, "%g %g %g %g", cell * 1.37, .1, .2, .3); rewind(out)) }
struct Squeezing : std::streambuf {
    std::streamsize xsputn(const char *, std::streamsize count) override { FOR_MS(100, SPIN) return count; }
};
APART deals() {
    FOR_MS(100, _Pragma("omp parallel for schedule(dynamic, 1) num_threads(1)") for (int cell = 0; cell < 100000; cell++) field[cell]++)
}

int main(int argc, char **argv) {
    std::string how = argv[1];
    char *text;
    size_t length;
    FILE *memory = open_memstream(&text, &length), *unbuffered = fopen("/dev/null", "w");
    setvbuf(unbuffered, 0, _IONBF, 0);
    MPI_Init(&argc, &argv);
    MPI_Type_vector(1 << 18, 1, 4, MPI_DOUBLE, &column), MPI_Type_commit(&column);
    for (int step = 0; step < 15; step++) {
        MPI_Pcontrol(7001);
        physics();
        if (how == "couples") couples();
        if (how == "packs") packs();
        if (how == "maps") maps();
        if (how == "formats") formats(std::ostringstream());
        if (how == "prints") formats(std::ofstream("field.txt"));
        if (how == "logs") formats(std::ostringstream()), std::ofstream("log").write((char *)field, 1 << 18);
        if (how == "fills") fills(memory), std::ofstream("log").write((char *)field, 1 << 18);
        if (how == "complains") fills(unbuffered);
        if (Squeezing buffer; how == "squeezes") std::ostream(&buffer) << "field";
        if (how == "deals") deals();
        MPI_Barrier(MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
#endif
