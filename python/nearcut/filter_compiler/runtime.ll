; What Numba's code expects of its runtime, without Python and for one thread.

declare ptr @calloc(i64, i64)
declare void @free(ptr)
declare void @abort() noreturn
declare i64 @write(i32, ptr, i64)
declare i32 @snprintf(ptr, i64, ptr, ...)
declare void @llvm.memcpy.p0.p0.i64(ptr, ptr, i64, i1)
declare i64 @llvm.umin.i64(i64, i64)

; Allocations are in a circular list, because an exception skips the release of a cell's arrays.
; They are zeroed, so that np.empty() does not depend on earlier cells.
%Link = type {ptr, ptr}
@allocations = internal global %Link {ptr @allocations, ptr @allocations}
@memory_message = private constant [61 x i8] c"its arrays exceed the memory_bytes of define_filter(), so it "

define ptr @NRT_Allocate(i64 %size) noinline {
  %total = add i64 %size, 16
  %link = call ptr @calloc(i64 1, i64 %total)
  %has_failed = icmp eq ptr %link, null
  br i1 %has_failed, label %fail, label %insert
insert:
  %next = load ptr, ptr @allocations
  %next.previous = getelementptr %Link, ptr %next, i32 0, i32 1
  %link.previous = getelementptr %Link, ptr %link, i32 0, i32 1
  store ptr %next, ptr %link
  store ptr @allocations, ptr %link.previous
  store ptr %link, ptr %next.previous
  store ptr %link, ptr @allocations
  %data = getelementptr %Link, ptr %link, i32 1
  ret ptr %data
fail:
  call i64 @write(i32 2, ptr @memory_message, i64 61)
  call void @abort()
  unreachable
}

define void @NRT_Free(ptr %data) noinline {
  %is_null = icmp eq ptr %data, null
  br i1 %is_null, label %end, label %remove
remove:
  %link = getelementptr %Link, ptr %data, i32 -1
  %link.previous = getelementptr %Link, ptr %link, i32 0, i32 1
  %next = load ptr, ptr %link
  %previous = load ptr, ptr %link.previous
  %next.previous = getelementptr %Link, ptr %next, i32 0, i32 1
  store ptr %next, ptr %previous
  store ptr %previous, ptr %next.previous
  call void @free(ptr %link)
  br label %end
end:
  ret void
}

define void @free_all_allocations() {
  br label %test
test:
  %link = load ptr, ptr @allocations
  %is_empty = icmp eq ptr %link, @allocations
  br i1 %is_empty, label %end, label %remove
remove:
  %data = getelementptr %Link, ptr %link, i32 1
  call void @NRT_Free(ptr %data)
  br label %test
end:
  ret void
}

; The reference count, the destructor of the elements, unused, the data, their size, and unused.
%MemInfo = type {i64, ptr, ptr, ptr, i64, ptr}

define ptr @NRT_MemInfo_varsize_alloc(ptr %info, i64 %size) {
  %data = call ptr @NRT_Allocate(i64 %size)
  %info.data = getelementptr %MemInfo, ptr %info, i32 0, i32 3
  %info.size = getelementptr %MemInfo, ptr %info, i32 0, i32 4
  store ptr %data, ptr %info.data
  store i64 %size, ptr %info.size
  ret ptr %data
}

define void @NRT_MemInfo_varsize_free(ptr %info, ptr %data) {
  %info.data = getelementptr %MemInfo, ptr %info, i32 0, i32 3
  %current = load ptr, ptr %info.data
  %is_current = icmp eq ptr %current, %data
  %remaining = select i1 %is_current, ptr null, ptr %current
  store ptr %remaining, ptr %info.data
  call void @NRT_Free(ptr %data)
  ret void
}

define ptr @NRT_MemInfo_varsize_realloc(ptr %info, i64 %size) {
  %info.data = getelementptr %MemInfo, ptr %info, i32 0, i32 3
  %info.size = getelementptr %MemInfo, ptr %info, i32 0, i32 4
  %old_data = load ptr, ptr %info.data
  %old_size = load i64, ptr %info.size
  %kept_size = call i64 @llvm.umin.i64(i64 %old_size, i64 %size)
  %data = call ptr @NRT_MemInfo_varsize_alloc(ptr %info, i64 %size)
  call void @llvm.memcpy.p0.p0.i64(ptr %data, ptr %old_data, i64 %kept_size, i1 false)
  call void @NRT_Free(ptr %old_data)
  ret ptr %data
}

define ptr @NRT_MemInfo_new_varsize_dtor(i64 %size, ptr %destructor) noinline {
  %info = call ptr @NRT_Allocate(i64 48)
  %info.destructor = getelementptr %MemInfo, ptr %info, i32 0, i32 1
  store i64 1, ptr %info
  store ptr %destructor, ptr %info.destructor
  call ptr @NRT_MemInfo_varsize_alloc(ptr %info, i64 %size)
  ret ptr %info
}

define ptr @NRT_MemInfo_alloc_dtor(i64 %size, ptr %destructor) {
  %info = call ptr @NRT_MemInfo_new_varsize_dtor(i64 %size, ptr %destructor)
  ret ptr %info
}

define ptr @NRT_MemInfo_alloc(i64 %size) {
  %info = call ptr @NRT_MemInfo_new_varsize_dtor(i64 %size, ptr null)
  ret ptr %info
}

; The code does not rely on the alignment.
define ptr @NRT_MemInfo_alloc_aligned(i64 %size, i32 %alignment) {
  %info = call ptr @NRT_MemInfo_alloc(i64 %size)
  ret ptr %info
}

define internal void @destroy_memory(ptr %info) noinline {
  %info.destructor = getelementptr %MemInfo, ptr %info, i32 0, i32 1
  %info.data = getelementptr %MemInfo, ptr %info, i32 0, i32 3
  %destructor = load ptr, ptr %info.destructor
  %data = load ptr, ptr %info.data
  %is_plain = icmp eq ptr %destructor, null
  br i1 %is_plain, label %release, label %destroy
destroy:
  call void %destructor(ptr %data)
  br label %release
release:
  call void @NRT_Free(ptr %data)
  call void @NRT_Free(ptr %info)
  ret void
}

define internal void @add_references(ptr %info, i64 %change) {
  %is_null = icmp eq ptr %info, null
  br i1 %is_null, label %end, label %count
count:
  %old_count = load i64, ptr %info
  %new_count = add i64 %old_count, %change
  store i64 %new_count, ptr %info
  %is_unused = icmp eq i64 %new_count, 0
  br i1 %is_unused, label %destroy, label %end
destroy:
  call void @destroy_memory(ptr %info)
  br label %end
end:
  ret void
}

; These two replace Numba's atomic ones.
define void @NRT_incref(ptr %info) {
  call void @add_references(ptr %info, i64 1)
  ret void
}

define void @NRT_decref(ptr %info) {
  call void @add_references(ptr %info, i64 -1)
  ret void
}

; Numba reshapes only contiguous arrays, and has checked the size. Returns 0 in Fortran order.
define i32 @numba_attempt_nocopy_reshape(i64 %old_rank, ptr %old_shape, ptr %old_strides, i64 %rank,
                                         ptr %shape, ptr %strides, i64 %item_size, i32 %is_fortran) {
entry:
  br label %test
test:
  %end_axis = phi i64 [%rank, %entry], [%axis, %write]
  %stride = phi i64 [%item_size, %entry], [%next_stride, %write]
  %is_complete = icmp eq i64 %end_axis, 0
  br i1 %is_complete, label %end, label %write
write:
  %axis = sub i64 %end_axis, 1
  %axis.size = getelementptr i64, ptr %shape, i64 %axis
  %axis.stride = getelementptr i64, ptr %strides, i64 %axis
  %size = load i64, ptr %axis.size
  store i64 %stride, ptr %axis.stride
  %next_stride = mul i64 %stride, %size
  br label %test
end:
  %result = xor i32 %is_fortran, 1
  ret i32 %result
}

; The products of BLAS, in column-major order. Numba passes the factors 1 and 0, which these ignore.
; Another kind than 'd', which is float64, remains an undefined symbol.
declare void @numba_product_of_other_type()

define internal void @require_double(i8 %kind) alwaysinline {
  %is_double = icmp eq i8 %kind, 100
  br i1 %is_double, label %end, label %refuse
refuse:
  call void @numba_product_of_other_type()
  br label %end
end:
  ret void
}

define internal void @add_products(i64 %count, ptr %x, i64 %x_stride, ptr %y, i64 %y_stride,
                                   ptr %result) {
entry:
  br label %test
test:
  %index = phi i64 [0, %entry], [%next_index, %add]
  %sum = phi double [0.0, %entry], [%next_sum, %add]
  %is_complete = icmp eq i64 %index, %count
  br i1 %is_complete, label %end, label %add
add:
  %x.index = mul i64 %index, %x_stride
  %y.index = mul i64 %index, %y_stride
  %x.address = getelementptr double, ptr %x, i64 %x.index
  %y.address = getelementptr double, ptr %y, i64 %y.index
  %x.value = load double, ptr %x.address
  %y.value = load double, ptr %y.address
  %product = fmul double %x.value, %y.value
  %next_sum = fadd double %sum, %product
  %next_index = add i64 %index, 1
  br label %test
end:
  store double %sum, ptr %result
  ret void
}

define i32 @numba_xxdot(i8 %kind, i8 %conjugates, i64 %count, ptr %x, ptr %y, ptr %result) alwaysinline {
  call void @require_double(i8 %kind)
  call void @add_products(i64 %count, ptr %x, i64 1, ptr %y, i64 1, ptr %result)
  ret i32 0
}

; An order other than 'n' transposes its matrix.
define i32 @numba_xxgemm(i8 %kind, i8 %a_order, i8 %b_order, i64 %row_count, i64 %column_count,
                         i64 %term_count, ptr %alpha, ptr %a, i64 %a_stride, ptr %b, i64 %b_stride,
                         ptr %beta, ptr %c, i64 %c_stride) alwaysinline {
entry:
  call void @require_double(i8 %kind)
  %is_a_plain = icmp eq i8 %a_order, 110
  %is_b_plain = icmp eq i8 %b_order, 110
  %a.row_stride = select i1 %is_a_plain, i64 1, i64 %a_stride
  %a.term_stride = select i1 %is_a_plain, i64 %a_stride, i64 1
  %b.term_stride = select i1 %is_b_plain, i64 1, i64 %b_stride
  %b.column_stride = select i1 %is_b_plain, i64 %b_stride, i64 1
  %count = mul i64 %row_count, %column_count
  br label %test
test:
  %index = phi i64 [0, %entry], [%next_index, %multiply]
  %is_complete = icmp eq i64 %index, %count
  br i1 %is_complete, label %end, label %multiply
multiply:
  %row = urem i64 %index, %row_count
  %column = udiv i64 %index, %row_count
  %a.index = mul i64 %row, %a.row_stride
  %b.index = mul i64 %column, %b.column_stride
  %c.column = mul i64 %column, %c_stride
  %c.index = add i64 %c.column, %row
  %a.row = getelementptr double, ptr %a, i64 %a.index
  %b.column = getelementptr double, ptr %b, i64 %b.index
  %c.element = getelementptr double, ptr %c, i64 %c.index
  call void @add_products(i64 %term_count, ptr %a.row, i64 %a.term_stride, ptr %b.column,
                          i64 %b.term_stride, ptr %c.element)
  %next_index = add i64 %index, 1
  br label %test
end:
  ret i32 0
}

define i32 @numba_xxgemv(i8 %kind, i8 %order, i64 %row_count, i64 %column_count, ptr %alpha, ptr %a,
                         i64 %a_stride, ptr %x, ptr %beta, ptr %y) alwaysinline {
  %is_plain = icmp eq i8 %order, 110
  %result_count = select i1 %is_plain, i64 %row_count, i64 %column_count
  %term_count = select i1 %is_plain, i64 %column_count, i64 %row_count
  call i32 @numba_xxgemm(i8 %kind, i8 %order, i8 110, i64 %result_count, i64 1, i64 %term_count,
                         ptr %alpha, ptr %a, i64 %a_stride, ptr %x, i64 0, ptr %beta, ptr %y, i64 0)
  ret i32 0
}

@message = internal global [1024 x i8] zeroinitializer
@message_format = private constant [32 x i8] c"%s, in the cell at (%.8g, %.8g)\00"
@unknown_exception = private constant [13 x i8] c"an exception\00"

; Status 1 comes with an exception. Its first member points to a pickle, which the compiler has
; replaced by a text.
define ptr @format_exception(i32 %status, ptr %exception.address, double %lat, double %lon) {
entry:
  %has_exception = icmp eq i32 %status, 1
  br i1 %has_exception, label %read, label %format
read:
  %exception = load ptr, ptr %exception.address
  %known_text = load ptr, ptr %exception
  br label %format
format:
  %text = phi ptr [@unknown_exception, %entry], [%known_text, %read]
  call i32 (ptr, i64, ptr, ...) @snprintf(ptr @message, i64 1024, ptr @message_format, ptr %text,
                                          double %lat, double %lon)
  ret ptr @message
}
