package dev.wildhearth.client;

import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.Welcome;
import java.util.List;

/** Forwards each event to several listeners, in order. */
record ListenerList(List<ClientListener> listeners) implements ClientListener {
    @Override
    public void onConnected(Welcome welcome, int gatewayIndex) {
        listeners.forEach(listener -> listener.onConnected(welcome, gatewayIndex));
    }

    @Override
    public void onFrameReceived(ReceivedFrame frame) {
        for (ClientListener listener : listeners) {
            listener.onFrameReceived(frame);
        }
    }

    @Override
    public void onEditSent(Edit edit) {
        listeners.forEach(listener -> listener.onEditSent(edit));
    }

    @Override
    public void onEditResolved(EditResult result) {
        listeners.forEach(listener -> listener.onEditResolved(result));
    }

    @Override
    public void onContainerOpened(Position position) {
        listeners.forEach(listener -> listener.onContainerOpened(position));
    }

    @Override
    public void onContainerClosed(Position position) {
        listeners.forEach(listener -> listener.onContainerClosed(position));
    }

    @Override
    public void onConnectionLost(String reason) {
        listeners.forEach(listener -> listener.onConnectionLost(reason));
    }

    @Override
    public void onConnectionFailed(int gatewayIndex, String reason) {
        listeners.forEach(listener -> listener.onConnectionFailed(gatewayIndex, reason));
    }

    @Override
    public void onClosed(Disconnect cause) {
        listeners.forEach(listener -> listener.onClosed(cause));
    }
}
