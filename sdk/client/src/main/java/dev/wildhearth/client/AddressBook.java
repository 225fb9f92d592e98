package dev.wildhearth.client;

import java.util.OptionalInt;

/** Relates a {@link Transport}'s gateway indexes to addresses, each of the form {@code host:port}. */
public interface AddressBook {
    String getAddress(int gatewayIndex);

    /**
     * Returns the index under which {@link Transport#connect} reaches {@code address}, unless that is malformed. A new
     * address gets an index from {@link Transport#getGatewayCount} up, and keeps it.
     */
    OptionalInt registerAddress(String address);
}
