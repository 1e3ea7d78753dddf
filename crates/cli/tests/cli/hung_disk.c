/* Preloaded into a server, it holds up the opening of cache files for as long as a file "hung" exists. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>

int open64(const char *path, int flags, int mode) {
    while (strstr(path, "/cache/") && access("hung", F_OK) == 0) usleep(10000);
    int (*real)(const char *, int, int) = dlsym(RTLD_NEXT, "open64");
    return real(path, flags, mode);
}
