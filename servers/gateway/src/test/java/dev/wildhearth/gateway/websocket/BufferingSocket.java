package dev.wildhearth.gateway.websocket;

import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;

/** Sends a TLS socket's records in one write, whose rate is independent of the CPU and whose failure does not close that socket. */
final class BufferingSocket extends Socket {
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private boolean isBuffering;

    BufferingSocket(int port) throws IOException {
        super(InetAddress.getLoopbackAddress(), port);
    }

    /** Applies to all later output. */
    void startBuffering() {
        isBuffering = true;
    }

    void sendBuffer() throws IOException {
        buffer.writeTo(super.getOutputStream());
    }

    @Override
    public OutputStream getOutputStream() throws IOException {
        return new FilterOutputStream(super.getOutputStream()) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                (isBuffering ? buffer : out).write(bytes, offset, length);
            }
        };
    }
}
