/* Preloaded, it leaves FILE.synced beside each file that is synced. */
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int fdatasync(int file) {
    char link[32], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", file);
    readlink(link, path, 4000);
    close(creat(strcat(path, ".synced"), 0600));
    return fsync(file);
}
