/* tidegate's policing core and lease client, for a data plane that moves the packets itself.
 *
 * A tidegate_server is one server of a region. Use it from one thread at a time, in this cycle:
 *
 *   tidegate_serve()                          when tidegate_fd() is readable or the timeout has passed
 *   tidegate_release(), tidegate_admit()      decide held and new packets
 *   send those that pass, released ones first, while tidegate_may_send()
 *   tidegate_sent()
 *
 * No call but tidegate_open() and tidegate_close() waits for the network or the disk.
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
  uint32_t length; /* Of the IP packet, its header included. One over 128 KiB is dropped. */
  bool is_ipv6;
} tidegate_packet;

typedef enum tidegate_verdict { TIDEGATE_FORWARD, TIDEGATE_DROP, TIDEGATE_HOLD } tidegate_verdict;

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

/* Fills in `packet` from a VXLAN datagram. Returns false if the datagram must be dropped as malformed. */
bool tidegate_parse_vxlan(const void* datagram, size_t size, tidegate_packet* packet);

/* Writes one decision for each packet. Keep a packet that gets TIDEGATE_HOLD under its ticket. */
void tidegate_admit(tidegate_server* server, const tidegate_packet* packets, size_t count,
                    tidegate_decision* decisions);

/* Returns the held packets whose fate is now decided, in the order in which to send them, and sets `count`.
 * The array is valid until the next release. The tickets may be given out again by the next admission. */
const tidegate_decision* tidegate_release(tidegate_server* server, size_t* count);

/* The CLOCK_BOOTTIME, in nanoseconds, by which what has passed must have left. Drop whatever has not. */
int64_t tidegate_send_deadline_ns(const tidegate_server* server);

/* Whether that deadline still lies ahead. */
bool tidegate_may_send(const tidegate_server* server);

/* Ends the cycle: everything that passed has been sent or dropped. */
void tidegate_sent(tidegate_server* server);

/* Whether routers should send this server traffic. The health port's /readyz says the same. */
bool tidegate_ready(const tidegate_server* server);

/* Begins a planned stop. Keep the cycle running until tidegate_has_left(). */
void tidegate_leave(tidegate_server* server);
bool tidegate_has_left(const tidegate_server* server);

#ifdef __cplusplus
}
#endif
/* NOLINTEND(modernize-*,readability-identifier-naming) */

#endif
