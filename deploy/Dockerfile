# lab/deploy/image builds and runs this with Buildah and Podman. It has not run under Docker itself.
#
#   docker build -f deploy/Dockerfile -t tutti .
#   docker run --network host -v tutti:/var/lib/tutti -v tutti-state:/var/lib/tutti-state -v /etc/tutti/credentials:/credentials:ro \
#       --stop-timeout 130 --env-file deploy/tutti.env tutti serve --credentials /credentials
#
# The credentials must be readable by user 65532.

FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /tutti ./cmd/tutti && mkdir /state

FROM scratch
COPY --from=build /tutti /tutti
COPY --from=build --chown=65532:65532 /state /var/lib/tutti
COPY --from=build --chown=65532:65532 /state /var/lib/tutti-state
# "tutti import" keeps a copy of its file here. With --read-only, mount something in its place.
COPY --from=build --chown=65532:65532 /state /tmp
USER 65532:65532
ENV TUTTI_DATA=/var/lib/tutti/data XDG_STATE_HOME=/var/lib/tutti-state
VOLUME /var/lib/tutti /var/lib/tutti-state
# Clients, peers, HTTP.
EXPOSE 7379 7380 7381
ENTRYPOINT ["/tutti"]
CMD ["serve"]
