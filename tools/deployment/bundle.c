// For test machines whose network is limited by packets: carries the IP packets that are routed to the device
// `bundle0` to the same hosts, many at a time, over TCP. Each client keeps its own connection, end to end.
// It has no authentication, and tells hosts apart by the last byte of their IPv4 address. On every host:
//
//   cc -O2 -pthread bundle.c -o bundle && nice -n -10 ./bundle 4000 &    # microseconds between bundles
//   sysctl net.ipv4.conf.{all,bundle0}.rp_filter=0
//   ip link set bundle0 mtu 58000 txqueuelen 30000 up
//   ip route add $NETWORK dev bundle0 src $THIS_HOST table 100
//   for end in sport dport; do ip rule add ipproto tcp $end 10000-10099 table 100; done

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <unistd.h>

enum { PORT = 9900, HOSTS = 256, UNPACKERS = 3, PACKETS_AT_A_TIME = 2000, RTO_MIN_US = 45 };
enum { HEADER_BYTES = 20, PACKET_BYTES = 64 << 10, READ_BYTES = 128 << 10, QUEUE_BYTES = 32 << 20 };

struct outbound { in_addr_t host; int socket, start, end; unsigned char *bytes; };
struct inbound { int socket, length; unsigned char bytes[READ_BYTES + PACKET_BYTES]; };

static int device, pause_microseconds;

static void set(int socket, int level, int name, int value) { setsockopt(socket, level, name, &value, sizeof value); }

static int dial(in_addr_t host) {
    int stream = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    struct sockaddr_in address = {AF_INET, htons(PORT), {host}};
    set(stream, IPPROTO_TCP, TCP_NODELAY, 1);
    // Otherwise its back-off would lengthen a partition, and one loss would hold up every client for 200 ms.
    set(stream, IPPROTO_TCP, TCP_USER_TIMEOUT, 2500);
    set(stream, IPPROTO_TCP, RTO_MIN_US, 30000);
    set(stream, SOL_SOCKET, SO_SNDBUFFORCE, 2 << 20);
    connect(stream, (void *)&address, sizeof address);
    return stream;
}

// A packet that finds the queue full is dropped.
static void enqueue(struct outbound *to, unsigned char *packet, int size) {
    if (!to->bytes) {
        to->bytes = malloc(QUEUE_BYTES);
        memcpy(&to->host, packet + 16, sizeof to->host);
    }
    if (to->end + size > QUEUE_BYTES && to->start > QUEUE_BYTES / 4) {
        memmove(to->bytes, to->bytes + to->start, to->end -= to->start);
        to->start = 0;
    }
    if (to->end + size > QUEUE_BYTES) return;
    memcpy(to->bytes + to->end, packet, size);
    to->end += size;
}

// Returns whether any is left. What a broken connection had not taken is dropped.
static int flush(struct outbound *to) {
    if (!to->socket) to->socket = dial(to->host);
    int sent = send(to->socket, to->bytes + to->start, to->end - to->start, MSG_NOSIGNAL);
    if (sent > 0) {
        to->start += sent;
    } else if (errno != EAGAIN) {
        close(to->socket);
        to->socket = 0, to->start = to->end;
    }
    if (to->start == to->end) to->start = to->end = 0;
    return to->end > 0;
}

_Noreturn static void *pack(void *unused) {
    static struct outbound hosts[HOSTS];
    static unsigned char packet[PACKET_BYTES];
    for (int unsent = 0;;) {
        poll(&(struct pollfd){device, POLLIN}, 1, unsent ? 0 : -1);
        int taken = 0, size;
        for (; taken < PACKETS_AT_A_TIME && (size = read(device, packet, sizeof packet)) > 0; taken++)
            if (packet[0] >> 4 == 4) enqueue(&hosts[packet[19]], packet, size);
        unsent = 0;
        for (int host = 0; host < HOSTS; host++)
            if (hosts[host].end) unsent |= flush(&hosts[host]);
        if (taken < PACKETS_AT_A_TIME) usleep(pause_microseconds);
    }
}

// Returns whether the connection is still of use. An IP header gives its packet's length.
static int deliver(struct inbound *from) {
    int got = read(from->socket, from->bytes + from->length, READ_BYTES), at = 0;
    if (got <= 0) return 0;
    for (from->length += got; at + HEADER_BYTES <= from->length;) {
        int size = from->bytes[at + 2] << 8 | from->bytes[at + 3];
        if (size < HEADER_BYTES) return 0;
        if (at + size > from->length) break;
        write(device, from->bytes + at, size);
        at += size;
    }
    memmove(from->bytes, from->bytes + at, from->length -= at);
    return 1;
}

_Noreturn static void *unpack(void *connections) {
    for (struct epoll_event ready[64];; usleep(pause_microseconds / 2)) {
        for (int count = epoll_wait(*(int *)connections, ready, 64, -1); count-- > 0;) {
            struct inbound *from = ready[count].data.ptr;
            if (!deliver(from)) close(from->socket), free(from);
        }
    }
}

int main(int count, char **arguments) {
    if (count != 2) errx(2, "usage: bundle MICROSECONDS");
    pause_microseconds = atoi(arguments[1]);
    struct ifreq request = {.ifr_name = "bundle0", .ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE};
    if (ioctl(device = open("/dev/net/tun", O_RDWR | O_NONBLOCK), TUNSETIFF, &request)) err(1, "bundle0");

    int listener = socket(AF_INET, SOCK_STREAM, 0), connections[UNPACKERS];
    struct sockaddr_in address = {AF_INET, htons(PORT)};
    set(listener, SOL_SOCKET, SO_REUSEADDR, 1);
    set(listener, SOL_SOCKET, SO_RCVBUFFORCE, 4 << 20);
    if (bind(listener, (void *)&address, sizeof address) || listen(listener, 512)) err(1, "port %d", PORT);

    pthread_t thread;
    pthread_create(&thread, NULL, pack, NULL);
    for (int index = 0; index < UNPACKERS; index++) {
        connections[index] = epoll_create1(0);
        pthread_create(&thread, NULL, unpack, &connections[index]);
    }
    for (int next = 0;; next = (next + 1) % UNPACKERS) {
        struct inbound *from = calloc(1, sizeof *from);
        from->socket = accept(listener, NULL, NULL);
        epoll_ctl(connections[next], EPOLL_CTL_ADD, from->socket, &(struct epoll_event){EPOLLIN, {from}});
    }
}
