/* Preloaded, it counts the readings of a thread's usage that were made with Python's lock held. */
#include <sys/syscall.h>
#include <unistd.h>

__attribute__((weak)) int PyGILState_Check(void);
int locked_readings;

int getrusage(int who, void *usage) {
    locked_readings += PyGILState_Check && PyGILState_Check();
    return syscall(SYS_getrusage, who, usage);
}
