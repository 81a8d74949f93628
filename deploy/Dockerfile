# From the repository root: docker build --file deploy/Dockerfile --tag tuvalo:1.1.0 .

FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETARCH
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -ldflags '-s -w' -o /tuvalo ./cmd/tuvalo && mkdir /data

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build --chown=65532:65532 /data /data
COPY --from=build /tuvalo /tuvalo
USER 65532:65532
ENV TUVALO_DATA_DIR=/data
VOLUME /data
ENTRYPOINT ["/tuvalo"]
