package dev.wildhearth.console.http;

import io.netty.handler.codec.http.HttpResponseStatus;

/** Refuses a request. The message becomes the plain-text body of the response. */
public final class HttpException extends RuntimeException {
    private final int statusCode;

    public HttpException(HttpResponseStatus status, String message) {
        super(message);
        statusCode = status.code();
    }

    HttpResponseStatus getStatus() {
        return HttpResponseStatus.valueOf(statusCode);
    }
}
