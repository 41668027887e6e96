/* The one Ethernet port, with a receive queue and a transmit queue for each worker. */
#pragma once

#include <stdint.h>

enum { kPort = 0 };

/* Exits if it cannot. */
void port_start(uint16_t workers);

/* How many frames have found no room in a receive queue so far. */
uint64_t port_overflowed(void);

void port_stop(void);
