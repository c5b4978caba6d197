#define _GNU_SOURCE
#include <link.h>
#include <string.h>
#include <stdio.h>
#include <errno.h>
#include <sys/mman.h>
#include <sys/prctl.h>
static int cb(struct dl_phdr_info*i,size_t s,void*d){for(int k=0;k<i->dlpi_phnum;k++){const ElfW(Phdr)*p=i->dlpi_phdr+k;if(p->p_type==PT_LOAD&&(p->p_flags&PF_X)&&p->p_memsz>4<<20){size_t H=2<<20,a=(i->dlpi_addr+p->p_vaddr+H-1)&~(H-1),e=(i->dlpi_addr+p->p_vaddr+p->p_memsz)&~(H-1);
int f=madvise((void*)a,e-a,25),fe=errno;
char*m=mmap(0,e-a+H,3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);m=(char*)(((size_t)m+H-1)&~(H-1));memcpy(m,(void*)a,e-a);int r=madvise(m,e-a,25);mprotect(m,e-a,5);mremap(m,e-a,e-a,MREMAP_MAYMOVE|MREMAP_FIXED,(void*)a);fprintf(stderr,"text %zu of %zu file %d %d anon %d\n",e-a,p->p_memsz,f,fe,r);}}return 1;}
__attribute__((constructor))static void go(){dl_iterate_phdr(cb,0);}
