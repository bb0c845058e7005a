// Keeps a core from halting, while switch 11 is on.
#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int n, char **words) {
    volatile long *live = mmap(0, 4096, PROT_READ, MAP_SHARED, open(words[1], O_RDONLY), 0);
    for (;;) live[11] ? sched_yield() : usleep(5000);
}
