/* tidegate's policing core and lease client, for a data plane that moves the packets itself.
 *
 * A tidegate_server is one server of a region. Give your packets to tidegate_run(), or on several cores to
 * tidegate_worker_run(), which call you back to send or to free each one. See "Whole batches" at the end.
 *
 * A data plane that cannot be called back takes the steps of a batch itself. On one thread, they are:
 *
 *   tidegate_serve()                          when tidegate_fd() is readable or the timeout has passed
 *   tidegate_release(), tidegate_admit()      decide held and new packets
 *   send those that pass, released ones first, while tidegate_may_send()
 *   tidegate_sent()
 *
 * Only tidegate_open(), tidegate_open_with(), tidegate_wait() and tidegate_close() wait for the network or
 * the disk.
 */
#ifndef TIDEGATE_TIDEGATE_H_
#define TIDEGATE_TIDEGATE_H_

/* NOLINTBEGIN(modernize-*,readability-identifier-naming): this is C. */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct tidegate_server tidegate_server;

/* What policing needs to know of an IP packet. */
typedef struct tidegate_packet {
  uint8_t source[16]; /* In network order. An IPv4 address takes the first four bytes. */
  uint8_t destination[16];
  uint32_t length; /* Of the IP packet, its header included. One under 20 or over 128 KiB is dropped. */
  bool is_ipv6;
  bool ecn_capable; /* Its ECN field is not zero, so it may get TIDEGATE_MARK. Only workers read this. */
} tidegate_packet;

typedef enum tidegate_verdict {
  TIDEGATE_FORWARD,
  TIDEGATE_DROP,
  TIDEGATE_HOLD,
  TIDEGATE_MARK /* Forward it with ECN's "congestion experienced" set. */
} tidegate_verdict;

/* Tickets are below this, so they can index an array of held packets. */
#define TIDEGATE_MAX_TICKETS 32768

typedef struct tidegate_decision {
  tidegate_verdict verdict;
  uint32_t ticket; /* For TIDEGATE_HOLD, and in a release. */
} tidegate_decision;

/* Starts server `id`, such as "s3", from a region's configuration file. It opens that entry's control and
 * health ports, but not its data port. On failure it returns NULL, and writes the cause to `error`. */
tidegate_server* tidegate_open(const char* region_file, const char* id, char* error, size_t error_size);

/* Unless tidegate_has_left(), the region takes this for a crash. */
void tidegate_close(tidegate_server* server);

/* Readable when tidegate_serve() has work. A data plane that polls can call that every 100 us instead. */
int tidegate_fd(const tidegate_server* server);

/* Renews the lease, applies changes and slices, and reports demand. */
void tidegate_serve(tidegate_server* server);

/* Nanoseconds until the cycle must next run. Ask after tidegate_sent(). */
int64_t tidegate_timeout_ns(const tidegate_server* server);

/* The outer source of a datagram. */
typedef struct tidegate_tunnel {
  uint8_t address[16]; /* As in tidegate_packet. */
  uint16_t port;       /* In either byte order, but always the same. */
  bool is_ipv6;
} tidegate_tunnel;

/* Whether a VXLAN datagram is ARP or IPv6 neighbour discovery, and within the small limits on those. If so,
 * send it at once without admitting it: no cap pays for it, so a full cap cannot cut a member off from its
 * neighbours. If not, treat it like any other datagram. Ask once for each, before tidegate_parse_vxlan(). */
bool tidegate_passes_uncharged(tidegate_server* server, const void* datagram, size_t size,
                               const tidegate_tunnel* from);

/* Fills in `packet` from a VXLAN datagram. Returns false if the datagram must be dropped as malformed. */
bool tidegate_parse_vxlan(const void* datagram, size_t size, tidegate_packet* packet);

/* The same for a plain IPv4 or IPv6 packet. `size` is all of it, but only its first 40 bytes are read. */
bool tidegate_parse_ip(const void* ip, size_t size, tidegate_packet* packet);

/* A member such as 100.64.0.1@7 matches only packets on its VXLAN network, which a tidegate_packet does not
 * carry. This names the network of the packets in all later calls, so give them in runs of one network. At
 * first, and after a number over 16777215, they are on none. Whole batches need no such call. */
void tidegate_set_network(tidegate_server* server, uint32_t network);

#define TIDEGATE_NO_NETWORK UINT32_MAX

/* The network of a datagram that tidegate_parse_vxlan() has accepted. */
uint32_t tidegate_network_of(const void* datagram);

/* Writes one decision for each packet. Keep a packet that gets TIDEGATE_HOLD under its ticket. */
void tidegate_admit(tidegate_server* server, const tidegate_packet* packets, size_t count,
                    tidegate_decision* decisions);

/* Returns the held packets whose fate is now decided, in the order in which to send them, and sets `count`.
 * The array is valid until the next release. The tickets may be given out again by the next admission. */
const tidegate_decision* tidegate_release(tidegate_server* server, size_t* count);

/* The CLOCK_BOOTTIME, in nanoseconds, by which what has passed must have left. Drop whatever has not. Ask
 * just before each send: the deadline is withdrawn if the machine turns out to have been paused. */
int64_t tidegate_send_deadline_ns(const tidegate_server* server);

/* Whether that deadline still lies ahead. */
bool tidegate_may_send(const tidegate_server* server);

/* Whether a packet that has passed may leave after that deadline too, as no cap pays for it. */
bool tidegate_may_send_late(const tidegate_server* server, const tidegate_packet* packet);

/* Names packets that have passed in this cycle but did not leave, so that they are not billed. */
void tidegate_unsent(tidegate_server* server, const tidegate_packet* packets, size_t count);

/* Ends the cycle: everything that passed has been sent or dropped. */
void tidegate_sent(tidegate_server* server);

/* Whether routers should send this server traffic. The health port's /readyz says the same. */
bool tidegate_ready(const tidegate_server* server);

/* NULL, unless the data plane has left a step out for a second. The server is then not ready, and this
 * sentence is also in its log and in the answer of /readyz. Any thread may ask. */
const char* tidegate_missed_duty(const tidegate_server* server);

/* Whether the region has been upgraded to a level that this library does not know. The server is then never
 * ready again, and says why in its log and in the answer of /readyz. */
bool tidegate_is_too_old(const tidegate_server* server);

/* Each begins a planned stop. tidegate_leave() stops forwarding at once. tidegate_withdraw() first fails
 * readiness, and leaves once no packet has come for 1 s, or after 5 s. Either may be repeated, and
 * tidegate_leave() cuts the other short. Keep the cycle running until tidegate_has_left(). */
void tidegate_withdraw(tidegate_server* server);
void tidegate_leave(tidegate_server* server);
bool tidegate_has_left(const tidegate_server* server);

/* ---- Workers
 *
 * A server that is opened with workers has one control thread, which you start and place. It loops over
 * tidegate_wait() and tidegate_serve(), and alone calls tidegate_fd(), tidegate_timeout_ns(),
 * tidegate_ready(), tidegate_is_too_old(), tidegate_withdraw(), tidegate_leave() and tidegate_has_left().
 * Nobody calls tidegate_admit(), tidegate_release() or tidegate_sent(). Each packet core has a worker, and
 * repeats tidegate_worker_run(), or these steps:
 *
 *   now = tidegate_now_ns()
 *   tidegate_worker_release(), tidegate_worker_admit()
 *   send those that pass, released ones first, while tidegate_worker_may_send()
 *   tidegate_worker_sent()
 *
 * A worker's calls take no lock and allocate nothing. Unless io_setup(2) is refused, they make no system
 * call. Give all packets of a flow to one worker. Every `now_ns` is a reading of tidegate_now_ns(), and none
 * is before the worker's last. */

typedef struct tidegate_worker tidegate_worker;

#define TIDEGATE_MAX_WORKERS 64

/* Zero the fields that you do not set. */
typedef struct tidegate_options {
  /* Up to TIDEGATE_MAX_WORKERS. With none, use the cycle above. Eight police about seven times as many
   * packets as one (journal/workers.md). None by default, as each needs a thread and a core of yours. Set it
   * when one thread cannot keep up. */
  uint32_t workers;

  /* No packet gets TIDEGATE_HOLD, so you need no tickets, and no buffers for held packets. Off, as a thin or
   * lumpy flow may then get less than its cap, and a full cap gets 98.4% at most. Turn it on only if your
   * data plane cannot hold a packet. The gain was not measured. See journal/workers.md, and
   * journal/bugs/idle-credit-shuts-a-lane.md for its tests. */
  bool never_hold;

  /* The data plane's clock, in nanoseconds, in place of the system's. Any thread may call it. It must agree
   * between cores, never go back, run within 500 ppm of true time, and count through a suspend. All servers
   * of a process share one clock, so give each the same: opening refuses another. */
  int64_t (*clock_ns)(void);
} tidegate_options;

tidegate_server* tidegate_open_with(const char* region_file, const char* id, const tidegate_options* options,
                                    char* error, size_t error_size);

/* Sleeps until tidegate_serve() has work, or a signal comes. */
void tidegate_wait(tidegate_server* server);

/* Reads `clock_ns`, or else the system's clock. Any thread may call it. */
int64_t tidegate_now_ns(void);

/* NULL unless `index` is below `workers`. One thread at a time may use it, until tidegate_close(). */
tidegate_worker* tidegate_worker_at(tidegate_server* server, uint32_t index);

/* Like tidegate_passes_uncharged(). Call it within a batch. */
bool tidegate_worker_passes_uncharged(tidegate_worker* worker, int64_t now_ns, const void* datagram,
                                      size_t size, const tidegate_tunnel* from);

/* Like tidegate_set_network(), for this worker's calls. */
void tidegate_worker_set_network(tidegate_worker* worker, uint32_t network);

/* Writes one decision for each packet. Each worker has tickets of its own. */
void tidegate_worker_admit(tidegate_worker* worker, int64_t now_ns, const tidegate_packet* packets,
                           size_t count, tidegate_decision* decisions);

/* Writes up to `room` held packets whose fate is now decided, in the order in which to send them, and returns
 * how many. Their tickets may be given out again by the next admission. Give it room for more packets than a
 * batch admits, or repeat it until it leaves room unused. */
size_t tidegate_worker_release(tidegate_worker* worker, int64_t now_ns, tidegate_decision* released,
                               size_t room);

/* How many packets the worker holds. Until that is none, run a batch at least every 200 us. */
size_t tidegate_worker_held(const tidegate_worker* worker);

/* When the packets that have passed in this batch must have left. Drop whatever has not. Ask just before each
 * send: the deadline is withdrawn if the machine may have been paused. To learn that, it may spin for 2 ms.
 */
int64_t tidegate_worker_deadline_ns(const tidegate_worker* worker);

/* Whether that deadline still lies ahead. */
bool tidegate_worker_may_send(const tidegate_worker* worker);

/* Whether a packet that has passed may leave after that deadline too, as no cap pays for it. */
bool tidegate_worker_may_send_late(const tidegate_worker* worker, const tidegate_packet* packet);

/* Names packets that have passed in this batch but did not leave, so that they are not billed. */
void tidegate_worker_unsent(tidegate_worker* worker, const tidegate_packet* packets, size_t count);

/* Ends the batch, even an empty one. Read `now_ns` after its last packet has been sent or dropped. */
void tidegate_worker_sent(tidegate_worker* worker, int64_t now_ns);

/* The groups of a packet's addresses, for a data plane that keeps them with its flows. */
typedef struct tidegate_groups {
  uint32_t source; /* 0 for an address in no group. */
  uint32_t destination;
  uint32_t version; /* Of the table. Never 0, so a zeroed entry is out of date. */
} tidegate_groups;

/* Like tidegate_worker_admit(), but it looks up only the packets whose `groups` entry is out of date, and
 * rewrites those entries. Keep each entry with its pair of addresses and their network. It may outlive its
 * server. */
void tidegate_worker_admit_known(tidegate_worker* worker, int64_t now_ns, const tidegate_packet* packets,
                                 tidegate_groups* groups, size_t count, tidegate_decision* decisions);

/* Packets that the data plane has lost since it last said so. They appear in the server's metrics. */
typedef struct tidegate_losses {
  uint64_t overflowed; /* Never read, because a receive queue was full. */
  uint64_t malformed;
  uint64_t unsent; /* They passed, but missed the deadline or found the transmit queue full. */
} tidegate_losses;

void tidegate_worker_count_losses(tidegate_worker* worker, const tidegate_losses* losses);

/* Marks the IP packet in a VXLAN datagram that tidegate_parse_vxlan() has accepted, and mends its checksum.
 * The outer headers are yours. */
void tidegate_mark_vxlan(void* datagram, size_t size);

/* The same for a packet that tidegate_parse_ip() has accepted. */
void tidegate_mark_ip(void* ip, size_t size);

/* ---- Whole batches
 *
 * These calls parse, police, hold, mark and bill, and keep each flow's order and every deadline. Do not mix
 * them with the single steps on one worker. */

/* One packet in your memory. It must stay there, unchanged, until a callback gets it. */
typedef struct tidegate_buffer {
  void* bytes; /* Only the first 128 have to lie together. */
  size_t size;
  void* handle;         /* Yours, such as an mbuf. */
  tidegate_tunnel from; /* Only for VXLAN. */
  bool marked; /* For `send`: the IP packet has been marked as congested, so mark your outer header too. */
} tidegate_buffer;

typedef enum tidegate_format {
  TIDEGATE_PLAIN_IP, /* `bytes` starts at the IP header. */
  TIDEGATE_VXLAN,    /* `bytes` is the UDP payload. */

  /* Ethernet frames on a link between the members and the outside. Only the end on the members' side pays.
   * ARP, LACP and link-local traffic always pass, and frames that may hide IP, as MPLS does, are dropped. A
   * worker may be given both in turn. Each call of `send` then has frames of one of them. */
  TIDEGATE_FRAMES_FROM_MEMBERS,
  TIDEGATE_FRAMES_TO_MEMBERS
} tidegate_format;

/* No callback gets more buffers at once. */
#define TIDEGATE_MAX_BURST 32

/* The callbacks run inside the batch's call, and must neither wait nor call the library. Always give a
 * worker the same. */
typedef struct tidegate_data_plane {
  tidegate_format format;
  void* context;

  /* Sends the buffers in order, at once, and returns how many have left, which are yours again. The rest go
   * to `free`, and are not billed. */
  size_t (*send)(void* context, const tidegate_buffer* buffers, size_t count);

  /* Takes back buffers that are dropped. tidegate_close() calls it for those that are still held. */
  void (*free)(void* context, const tidegate_buffer* buffers, size_t count);
} tidegate_data_plane;

/* Takes over any number of new packets, and sends or frees all that are decided, held ones first. Returns the
 * nanoseconds within which it must run again, even without packets. */
int64_t tidegate_worker_run(tidegate_worker* worker, const tidegate_buffer* buffers, size_t count,
                            const tidegate_data_plane* plane);

/* The same for a server without workers. It includes tidegate_serve(), so run it also when tidegate_fd() is
 * readable. */
int64_t tidegate_run(tidegate_server* server, const tidegate_buffer* buffers, size_t count,
                     const tidegate_data_plane* plane);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*,readability-identifier-naming) */

#endif
