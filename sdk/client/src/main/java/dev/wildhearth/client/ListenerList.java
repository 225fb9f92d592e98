package dev.wildhearth.client;

import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.GameMessage;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.Welcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Calls the application's listeners, in order, and its callbacks. One that throws affects no other, nor the client. */
record ListenerList(List<ClientListener> listeners, Scheduler scheduler) implements ClientListener {
    <T> void invokeCallback(Consumer<T> callback, T argument) {
        try {
            callback.accept(argument);
        } catch (Throwable failure) {
            scheduler.reportCallbackFailure(failure);
        }
    }

    @Override
    public void onQueuePosition(int position) {
        notifyListeners(listener -> listener.onQueuePosition(position));
    }

    @Override
    public void onConnected(Welcome welcome, int gatewayIndex) {
        notifyListeners(listener -> listener.onConnected(welcome, gatewayIndex));
    }

    @Override
    public void onFrameReceived(ReceivedFrame frame) {
        notifyListeners(listener -> listener.onFrameReceived(frame));
    }

    @Override
    public boolean needsPrediction() {
        return hasRequester(ClientListener::needsPrediction);
    }

    @Override
    public boolean needsEntities() {
        return hasRequester(ClientListener::needsEntities);
    }

    private boolean hasRequester(Predicate<ClientListener> request) {
        var requesters = new ArrayList<ClientListener>();
        notifyListeners(listener -> {
            if (request.test(listener)) {
                requesters.add(listener);
            }
        });
        return !requesters.isEmpty();
    }

    @Override
    public void onEditSubmitted(Action action) {
        notifyListeners(listener -> listener.onEditSubmitted(action));
    }

    @Override
    public void onEditDropped(Action action) {
        notifyListeners(listener -> listener.onEditDropped(action));
    }

    @Override
    public void onEditSent(Edit edit) {
        notifyListeners(listener -> listener.onEditSent(edit));
    }

    @Override
    public void onEditResolved(EditResult result) {
        notifyListeners(listener -> listener.onEditResolved(result));
    }

    @Override
    public void onContainerOpened(Position position) {
        notifyListeners(listener -> listener.onContainerOpened(position));
    }

    @Override
    public void onEntityContainersRequested(Set<Long> entityIds) {
        notifyListeners(listener -> listener.onEntityContainersRequested(entityIds));
    }

    @Override
    public void onContainerClosed(Position position) {
        notifyListeners(listener -> listener.onContainerClosed(position));
    }

    @Override
    public void onRedirected() {
        notifyListeners(ClientListener::onRedirected);
    }

    @Override
    public void onConnectionLost(String reason) {
        notifyListeners(listener -> listener.onConnectionLost(reason));
    }

    @Override
    public void onConnectionFailed(int gatewayIndex, String reason) {
        notifyListeners(listener -> listener.onConnectionFailed(gatewayIndex, reason));
    }

    @Override
    public void onTokenExpired() {
        notifyListeners(ClientListener::onTokenExpired);
    }

    @Override
    public void onClosed(Disconnect cause) {
        notifyListeners(listener -> listener.onClosed(cause));
    }

    @Override
    public void onGameMessage(GameMessage message) {
        notifyListeners(listener -> listener.onGameMessage(message));
    }

    private void notifyListeners(Consumer<ClientListener> event) {
        for (int index = 0; index < listeners.size(); index++) {
            invokeCallback(event, listeners.get(index));
        }
    }
}
