/* Preloaded into a driver, this sends its connections for 127.0.0.N to the proxy on 127.0.1.N.
 * A native client learns the workers' addresses from the cluster, so it cannot be given others. */

#include <netinet/in.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int socket, const struct sockaddr *address, socklen_t length) {
    struct sockaddr_in proxy;
    if (address->sa_family == AF_INET) {
        proxy = *(const struct sockaddr_in *)address;
        proxy.sin_addr.s_addr |= htonl(0x100);
        address = (const struct sockaddr *)&proxy;
    }
    return syscall(SYS_connect, socket, address, length);
}
